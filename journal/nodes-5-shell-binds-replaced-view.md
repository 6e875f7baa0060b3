# Replacing an invalid view did not repair its readers in the shell

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** A view failed with "Column not found" after the invalid view that it reads had been replaced.

**Cause.** The shell still sent the invalid definition, because its reader precedes the replacement.

**Fix.** The replacement overwrites it. That is impossible if the replacement names a later table or view, or follows a later function or JAR; its readers must then be replaced too.

**Test.** `ShellScriptTest.omitsInvalidViewAfterItsReplacement`.
