# A second change of a rewritten column stops an appending job

**Found by** an independent model tester of the fixes to PostgreSQL commits.

**Symptom.** The false `SINK_CONFLICT` of final-4, after `ADD COLUMN` and `SET NOT NULL`, or after `SET LOGGED`.

**Cause.** No row of `pg_attribute` then has the rewrite's `xmin`.

**Fix.** None. The catalog resembles that of a restore, and a missed restore is worse than a resumable failure.

**Test.** `PostgresCommitTest.appendsContinueAfterARewriteOnlyOnTheJobsRows`.

A [checksum of all rows](../../postgresql-checksums.md) has since replaced that check. A rewrite now stops the job only if the rows differ from those that the job has left.
