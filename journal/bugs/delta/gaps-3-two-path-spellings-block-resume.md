# Two spellings of a Delta path made a job unresumable

**Found by.** An independent model tester of the latest stream fixes.

**Symptom.** A job with one pending commit through a symbolic link and one through its target failed with either path.

**Cause.** The [check of staged files](admin-12-changed-variable-commits-wrong-paths.md) compared the text of the paths.

**Fix.** It compares the canonical paths if the text differs.

**Test.** `FileActionTest.resolvesFileThatWasStagedThroughSymbolicLink`.
