# A lock on an unrelated row blocked an upserting stream

Found by an independent model tester of the commit fixes, which had introduced it. No release has it. Every commit timed out while
a client held the first row.

**Cause.** The test for an emptied table waited for that row.

**Fix.** It skips locked rows, and waits only if all are locked or the previous attempt has blocked another transaction.

**Test.** `PostgresCommitTest.lockOnAnotherRowDoesNotBlockAnUpsert`.
