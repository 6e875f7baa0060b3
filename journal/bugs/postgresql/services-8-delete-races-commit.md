# A `DELETE` during a commit emptied a stream's table unnoticed

Found by an independent model tester of the Kafka and PostgreSQL connectors. The job continued with only the keys that changed
afterwards.

**Cause.** The test for rows did not wait for the uncommitted `DELETE`.

**Fix.** The test locks a row, and so waits. At first a commit rolled back if it found another transaction waiting for it, which
missed a `DELETE` that started in the last round trip. The [table lock and baseline](recheck-2-queued-delete-goes-unnoticed.md)
replace that check.

**Test.** `PostgresCommitTest.detectsAnOutsideChangeThatIsUncommittedWhenTheCommitStarts`,
`detectsADeletionThatStartsDuringTheCommit` and `detectsADeletionThatStartsInTheLastRoundTrip`.
