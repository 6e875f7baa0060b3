# A batch query read part of a Kafka commit

Found by a model that followed up tests-1, and reproduced on two real brokers. An independent model tester then saw it in 1 of 266 queries without a fault (ledger-4).

**Cause.** `latest-offset` was each partition's last stable offset. That splits a commit in four ways: its markers reach the brokers one
after another; it can hang in one partition and be sent there again; a broker can report an offset inside an open transaction; and
each task of a compacted topic extended its own partition.

**Fix.** Before a transaction commits, its publisher stores its offsets as pending, and it confirms them once all partitions have the commit
(`CommitOffsets`). A read takes the lower of two stable offsets, and then loads that object (`CommitBoundary`). It extends to all confirmed commits,
and waits for a pending one that starts before its offsets. After a second without a confirmation it reads the records, so a dead publisher blocks nothing.
One task reads a compacted topic, and extends all partitions to one such boundary.

Treating a topic as several tables in `ReadIsolation` was rejected: it would block reads for a whole long commit, and during the outage of any other sink.

**Cost.** Two storage writes and one broker request per commit. Planning a read of a busy topic takes about 0.1 s longer. A compacted topic that the
cluster has written is no longer read in parallel.

**Limit.** Another producer stores no offsets. If the stable offsets equal the high watermarks, no transaction is split, so the read looks for
such a moment 20 times. No general rule exists. If the transactions of two producers always overlap, every offset splits one. And before transaction
version 2, a committed batch in one partition and an open one in another look the same whether they are one transaction or two.

**Test.** The `batchRead` tests of `KafkaBatchReadTest`, and `compactedReadContinuesToTheSameCommitInAllPartitionsAndDeclarations`.

**Second fix.** The default was a warning beside a wrong result, which an independent model tester of suspected faults showed with debits and credits. It is now `fail`.
A topic whose transactions always overlap needs an explicit `warn`. `KafkaBatchReadTest.batchReadWarnsOrFailsIfTransactionsAlwaysOverlap` tests the default.
