# Stale Kafka brokers caused duplicate records

Found by a model's run of a fault load on three replicated brokers, on an overloaded machine. After 20 faults, a topic had 150
unexpected records. That run kept no logs. A model's review of every path that resends records found four causes, and a test on
real brokers reproduces each. The first needs only a leader change and a lagging follower, so it is the probable cause of that run.

| Cause | Fix | Test in `KafkaCommitFaultTest` |
|---|---|---|
| The admin client sends `DescribeProducers` to its cached leader, which also answers as a follower. Without the commit marker, it showed a committed transaction as hanging, and that report overruled the records. | A `ListOffsets` request, which followers refuse, updates the cache first. A record that a `read_committed` fetch returns counts as committed. | `ignoresAFormerLeaderThatLacksTheCommitMarker`, `doesNotResendCommittedRecordsThatAStaleReplicaReportedAsHanging` |
| A stale response hid hanging records that had no intent, and the next commit marker committed them. | Before its commit, a transaction must start at its own first record in each partition. | `doesNotCommitHangingRecordsThatItsSessionHasMissed` |
| A deposed broker's high watermark and marker showed committed records as lost. | Before a resend commits, the earlier attempts are read again, with the new records' offsets as the partitions' ends. | `doesNotResendRecordsAboveAStaleHighWatermark` |
| A deposed group coordinator showed a replaced publisher its old token and marker. | A marker that precedes the records of a later intent is not used. | `doesNotResendACommitThatPrecedesTheHighestIntent` |

Only the first test has a real lagging replica. The others inject the stale report, response or marker.

**Cost.** Two more `ListOffsets` requests per commit; the latency was not measured.

**Runs.** With only the rule that committed records overrule a report, two runs of 17 faults each, one with the original seed,
had no violation and no hanging records. They neither confirm nor refute the cause.
With all fixes, a run of 15 broker faults had no violation and no hanging report. Its seed had produced such a report before.

A second model's review found four more paths.

| Cause | Fix | Test in `KafkaCommitFaultTest` |
|---|---|---|
| Before transaction version 2, a producer's transactions share one epoch. An `EndTxn` that the producer had repeated on a new connection arrived late, and committed the next transaction, which had no intent yet. | A session that has lost a connection while ending a transaction sends no further records. | `delayedCommitRequestDoesNotCommitTheNextTransaction` |
| An operator's abort in one partition was taken for the outcome of the expired records in the others. | An abort proves that only if its leader epoch is unchanged. The commit marker decides otherwise, and its outcome is stored before the marker is reset. | `KafkaExpiredRecordsTest.doesNotResendExpiredRecordsBesideThoseThatAnOperatorHasAborted` |
| A deposed leader's false hanging report counted once the record had expired. | A report stores its leader epoch, and proves the abort of an expired record only in that epoch. | `KafkaExpiredRecordsTest.doesNotResendExpiredRecordsThatAFormerLeaderReportedAsHanging` |
| One partition that seemed to lack a later commit let a stale marker pass, although others held that commit. | Any committed partition contradicts the marker. | `doesNotResendACommitWhoseSuccessorIsAbsentFromOnlyOnePartition` |

An independent model tester reproduced the first on real processes, as ledger-5. ledger-3 keeps new clients away from deposed leaders.
