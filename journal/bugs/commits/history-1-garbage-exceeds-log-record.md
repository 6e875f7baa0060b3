# history-1: a checkpoint's garbage exceeds the log's record limit

**Found by** an independent model tester of client histories.

**Symptom.** A job with many state files failed when its stores merged, or after a restart, and each resume failed again.

**Cause.** The decision record listed every superseded and every retained URI.

**Fix.** Lists above 128 KiB go to a blob in the storage, which becomes garbage itself after the last sweep.

**Test.** `GarbageCollectorTest.keepsLongListsOfGarbageOutOfTheLog`.
