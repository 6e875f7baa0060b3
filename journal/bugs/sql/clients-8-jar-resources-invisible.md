# A function did not find its JAR's resources

**Found by.** An independent model tester of clients and guards.

**Symptom.** `ServiceLoader`, `getResource` and `ResourceBundle` found nothing, so the function returned other values.

**Cause.** The loader implemented only `getResourceAsStream`, and was never the context class loader.

**Fix.** The loader is a `URLClassLoader` over local copies, and is the context class loader during each call of user code. The cost per
call was not measured. A function that returns a null map key, or leaves its thread interrupted, fails with `FUNCTION_FAILED`.

**Test.** `JarClassLoaderTest.findsResourcesOfAllJars`, and `UserFunctionTest.setsContextClassLoaderOnlyDuringCalls`.
