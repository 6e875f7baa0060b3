# A consumer's UPDATE of appended rows ended the stream job

Found by an independent model tester of commits and sinks. After two updates of a status column in all rows, or after one and a complete
restore, the job failed with `SINK_CONFLICT`.

**Cause.** The check of restore-6 assumed that only a reload writes an earlier row unchanged. An `UPDATE` does too.

**Fix.** An appended table is compared with its sample only if its `pg_class` row is newer than the marker, as after `TRUNCATE`,
and if the markers were not restored too. The check therefore misses a reload by `DELETE` and `INSERT`. It still misjudges a table
that gets DDL, a `GRANT` or `VACUUM FULL` after a consumer has changed the last commit's rows. Both limits are open as followup-6.

**Test.** `PostgresCommitTest.appendsContinueAfterRepeatedUpdatesOfAllRows`.
