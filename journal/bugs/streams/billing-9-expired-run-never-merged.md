# The expired state of a busy day was never deleted

**Found by.** An independent model tester of the billing job.

**Symptom.** 400 live keys took 33.6 MB for 100 days.

**Cause.** A run was merged only once newer runs had five times its size.

**Fix.** Every 16 snapshots, a background thread samples the first entries in hash order. If under a fifth of their bytes is live, all runs
are merged.

**Test.** `KeyedStateStoreTest.mergesLargeRunOnceItsEntriesAreExpiredOrDeleted`.
