# The prefix rule missed restores of an appended table

Found by an independent model tester of the Kafka and PostgreSQL fixes, as a regression of restore-6.

**Cause.** The rule required fewer rows and all 32 first rows. A dump can have since deleted rows, and recent rows can come first, through reused space, hash
partitions or a synchronized scan.

**Fix.** If the table's file has changed, any other row count and the very first row suffice. The sample's scan is not synchronized.

**Test.** `PostgresCommitTest.detectsAReloadAfterADeletionThatFollowsTheDump`.
