# The node's library replaced the one in a JAR

**Found by.** An independent model tester of clients and guards.

**Symptom.** A function with commons-lang3 3.19.0 got the results of 3.1.

**Cause.** The loader asked the node's classpath first.

**Fix.** The JARs come first, except for the JDK and Keelson's own classes. A class that no JAR has still comes from the node, so that
existing jobs keep working.

**Test.** `JarClassLoaderTest.prefersLibrariesOfTheJarButNotItsCopyOfTheApi`.
