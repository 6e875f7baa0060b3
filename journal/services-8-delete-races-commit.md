# A `DELETE` during a commit emptied a stream's table unnoticed

Found by an independent model tester of the Kafka and PostgreSQL connectors. The job continued with only the keys that changed
afterwards.

**Cause.** The test for rows did not wait for the uncommitted `DELETE`.

**Fix.** The test locks a row, and so waits. A commit that finds another transaction waiting for it rolls back and starts again,
at most twice. A `DELETE` that starts between that check and the `COMMIT` spares the new keys, and counts as a partial deletion.
Excluding it needs a table lock that would cancel autovacuum at every commit.

**Test.** `PostgresCommitTest.detectsAnOutsideChangeThatIsUncommittedWhenTheCommitStarts` and
`detectsADeletionThatStartsDuringTheCommit`.
