# Replacing an invalid view did not repair its readers in the shell

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** A view failed with "Column not found" after the invalid view that it reads had been replaced.

**Cause.** The shell still sent the invalid definition, because its reader precedes the replacement.

**Fix.** The shell removes the invalid definition, and moves its readers behind the replacement. Overwriting it did not suffice, because the replacement can name a later definition.

**Test.** `ShellScriptTest.omitsInvalidViewAfterItsReplacement` and `movesReadersOfAnInvalidViewBehindItsReplacement`.
