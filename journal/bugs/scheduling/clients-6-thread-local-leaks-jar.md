# A ThreadLocal leaked each job's JAR

**Found by.** An independent model tester of clients and guards.

**Symptom.** The twentieth job with a JAR of 30 MiB exhausted a worker of 1g.

**Cause.** Pooled threads kept the function's thread-local values, and through them its class loader with all entries.

**Fix.** A thread ends after a task of a job with JARs, which costs one thread start per task. The entries stay in a file that is deleted
with the job.

**Test.** `TaskThreadsTest.endsThreadThatHasUsedTheJarsOfAJob`.
