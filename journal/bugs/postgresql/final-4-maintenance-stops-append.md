# Maintenance stops an appending job as a restore

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** A false `SINK_CONFLICT`. 272d3c3b continues.

**Cause.** Since the fix of brokers-1, `AppendHistory.hasEarlierState` takes a larger row count for an earlier state after the table's file has changed.

**Fix.** A larger count is accepted if a row has the `xmin` of one of the table's rows in `pg_attribute`. A rewriting `ALTER TABLE` produces that, and `TRUNCATE` does not.

**Cost.** The restore of a dump with more rows than the table is missed if such a rewrite follows before the next commit, or if its own transaction alters a column.

**Still open,** under restore-6: an `UPDATE` of all rows that changes the last commit's but not the first one, an `INSERT` and `VACUUM FULL` between two commits.
The catalog then resembles that of a restore followed by a `GRANT`, and a missed restore is worse than a stopped job.

**Test.** `PostgresCommitTest.appendsContinueAfterAnUpdateAnInsertionAndARewrite`.

A [contract](../../postgresql-checksums.md) has since replaced this fix and its test. `PostgresChecksumModelTest` and `PostgresCommitTest` cover it.
