# After a restore, a cancelled load into a new Delta table keeps its key

**Found by** an independent model tester of the fix for operations-4.

**Symptom.** The job is `ABANDONED` although none of its tasks has run, and its load key gets `SINK_CONFLICT`. With e39a200f it is `CANCELLED`.

**Cause.** A probe cannot fence a Delta table that does not exist, so the table stays `UNKNOWN`.

**Fix:** open.

**Test.** `masters/cancelled_first_load_keeps_key.py`.
