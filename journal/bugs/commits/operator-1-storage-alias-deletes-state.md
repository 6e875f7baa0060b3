# operator-1: the collector deletes live state when the storage has another path

**Found by** an independent model tester of the operator's procedures.

**Symptom.** A local cluster was started through a symbolic link and later without it. The first checkpoint deleted the state files that it referred to.

**Cause.** The collector listed a directory below the current `--storage`, and retained files by comparing that text with the checkpoint's absolute URIs.

**Fix.** `StorageKeys` resolves every logged URI by its key, from `jobs/JOB_ID` or `log/JOB_ID` on, below the current root: for state, results, plans and checkpoints. A URI without such a key stops the deletion. Comparing canonical paths was rejected, because it does not cover a copy (restore-9).

**Test.** `GarbageCollectorTest.retainsStateThatTheLogNamesBelowAnotherRootAndDeletesNothingThere`.
