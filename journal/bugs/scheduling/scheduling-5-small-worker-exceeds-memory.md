# scheduling-5: a worker of 176m exceeds its memory

**Found by** an independent model tester of the fixes to workers.

**Symptom.** With AOT caches, S3 and PostgreSQL, it reaches 184 to 186 MiB, of which 51 MiB are mapped files. Workers of 330m and 512m reached 268 and 363 MiB.

**Cause.** The JVM and the client libraries need about 130 MiB, and the heap is already at its minimum of 55 MiB.

**Fix.** None; it is the known issue K17. A minimum `--memory` of 202m would hold, but would refuse the packed clusters that use neither service.

**Test.** The expected failure `K17`.
