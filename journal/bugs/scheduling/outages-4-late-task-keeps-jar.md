# A cancelled task kept a copy of its job's JAR

**Found by** a model that read the code while it fixed clients-6.

**Cause.** A task that asked for its class loader after the job's end created a new one, which nothing closed.

**Fix.** A worker keeps closed loaders for the last 1,000 ended jobs.

**Test.** `TaskThreadsTest.loadsNoJarOfAnEndedJob`.
