# A Java function found no JDBC driver

**Found by.** An independent model tester of the scheduling and client fixes.

**Symptom.** `DriverManager.getConnection` failed with "No suitable driver": always with the driver of the node, and in later jobs with a
bundled one.

**Cause.** `DriverManager` searches once per JVM, with the context class loader. Since the fixes of clients-8 and clients-19, that was the
loader of the first job, which had its own driver class and hid the resources of the node.

**Fix.** Resources fall back to the node, as classes do. A worker registers the drivers of each job when it creates the loader, and
deregisters them when the job ends. The static initializer of a bundled driver therefore runs even if no function uses it.

**Test.** `JarClassLoaderTest.findsServicesOfTheNodeUnlessAJarHasTheServiceType` and `registersJdbcDriverOfEachLoaderUntilItIsClosed`.
