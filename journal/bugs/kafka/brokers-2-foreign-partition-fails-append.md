# A foreign partition failed every append of a stream job

Found by an independent model tester of the Kafka and PostgreSQL fixes, as a regression of restore-6.

**Cause.** A foreign table has no file, and its rows have no `xmin`.

**Fix.** Such a table is not checked for reloads, like a view.

**Test.** `PostgresCommitTest.appendsBesideAForeignPartition`.
