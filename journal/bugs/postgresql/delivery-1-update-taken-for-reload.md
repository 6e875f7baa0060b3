# A consumer's UPDATE of appended rows ended the stream job

Found by an independent model tester of commits and sinks. After two updates of a status column in all rows, or after one and a complete
restore, the job failed with `SINK_CONFLICT`.

**Cause.** The check of restore-6 assumed that only a reload writes an earlier row unchanged. An `UPDATE` does too.

**Fix.** An appended table counts as reloaded only if it has lost rows, and if the markers were not restored too; see restore-6.
A first fix used the `xmin` of the table's `pg_class` row instead, which caused followup-6.

**Test.** `PostgresCommitTest.appendsContinueAfterRepeatedUpdatesOfAllRows`.

A [contract](../../postgresql-checksums.md) has since replaced this fix and its test. `PostgresChecksumModelTest` and `PostgresCommitTest` cover it.
