# A missing locale corrupted arguments

**Found by.** An independent model tester of clients and guards.

**Symptom.** With a `LANG` that is not installed, `-D city=Köln` stored replacement characters.

**Cause.** The launcher tested the locale's name, and the JVM fell back to ASCII.

**Fix.** The launcher asks `locale charmap`, and uses `C.UTF-8` unless that prints UTF-8 without a warning.

**Test.** `LauncherTest`.
