# A stalled commit ignored `cancel` and blocked healthy tables

Found by a review of the documented limits, and reproduced by an independent model tester. While PostgreSQL was down, a job
blocked the writers of its Delta table, and through them a job that shared no table with it.

**Cause.** A commit reserved all of its tables until all were published, and so did each operation that waited for it.

**Fix.** Published tables are released. A commit that has sent nothing releases all tables, can be cancelled, and is verified
again before it continues; it can then fail because of a job that overtook it. An operation that waits for a failing one reserves
nothing. A partly published commit still waits, because ending it would leave partial output.

**Test.** `PartialCommitTest.stalledCommitBlocksOnlyTheWritersOfItsUnpublishedTable` and
`unsentBatchCommitReleasesItsTablesAndIsVerifiedAgain`.
