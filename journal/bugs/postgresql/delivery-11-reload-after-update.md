# Older appended rows are accepted if a consumer has updated them since the backup

Found by an independent model tester of commits and sinks. After a restore without `keelson_commits_v1`, the job continued with a row missing.

**Cause.** The sample of restore-6 hashes the table's first rows with their current values, so no row of the backup matches.

**Fix.** After a `TRUNCATE`, the first rows are compared by the columns that the job writes. restore-6 has the rule and its limits.

**Test.** `PostgresCommitTest.appendsContinueAfterAConsumerButNotOnOlderRows`.

A [contract](../../postgresql-checksums.md) has since replaced this fix and its test. `PostgresChecksumModelTest` and `PostgresCommitTest` cover it.
