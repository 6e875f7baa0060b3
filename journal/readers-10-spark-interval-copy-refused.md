# A Parquet table with a Spark interval cannot be copied

**Found by** an independent model tester of file readers.

**Symptom.** `CREATE TABLE ... AS SELECT *` is refused for an inferred table. Earlier releases copied the stored integers.

**Cause.** The fix of files-4 infers an interval, which the Parquet writer does not store.

**Fix.** None. The writer would have to store Spark's schema. Undoing the inference would silently turn one day into 86400000000 again,
which is worse than the refusal. A declared BIGINT reads the stored integer.

**Test.** `spark_interval_copy_is_refused.py`.
