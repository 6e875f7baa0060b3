# A job with two large tables in a new schema never finished

Found by an independent model tester of the Kafka and PostgreSQL connectors. Its verification hit the lock timeout again and
again.

**Cause.** One verification created the marker table and held its lock, while the other ran in parallel.

**Fix.** The marker table is created in a transaction of its own, and PostgreSQL verifications do not overlap. A refused job can
leave an empty marker table.

**Test.** `PostgresCommitTest.runningVerificationBlocksNeitherAnotherTableNorASubmission`.
