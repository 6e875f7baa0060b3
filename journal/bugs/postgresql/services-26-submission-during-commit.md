# A submission failed during a long commit to its table

Found by an independent model tester of the Kafka and PostgreSQL connectors. It ended with a lock timeout.

**Cause.** Its verification bypasses the queue, but needed the table's lock. With a higher attempt number it could also terminate
the commit's session, as could a sweep.

**Fix.** After 3 s without the lock the job is accepted, and its first commit makes the checks. Only queued operations terminate
sessions.

**Test.** `PostgresCommitTest.runningVerificationBlocksNeitherAnotherTableNorASubmission`.
