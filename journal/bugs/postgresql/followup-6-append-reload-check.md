# The reload check of appended rows missed DELETE, and misjudged GRANT

Found by an independent model tester of the fix of delivery-1.

**Cause.** That fix told a reload from an `UPDATE` by a newer `pg_class` row. `DELETE` and `INSERT` leave that row unchanged, and `GRANT` and `VACUUM FULL` renew it.

**Fix.** The row count tells them apart; see restore-6.

**Test.** `PostgresCommitTest.appendsStopOnlyAtAnOlderReloadAmongRandomMaintenance`.

A [contract](../../postgresql-checksums.md) has since replaced this fix and its test. `PostgresChecksumModelTest` and `PostgresCommitTest` cover it.
