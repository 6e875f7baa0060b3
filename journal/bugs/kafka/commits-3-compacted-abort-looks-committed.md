# An operator's abort looked committed after compaction

Found by a model's review of the Kafka sink. One partition's records of a commit were never sent again.

**Cause.** A record that compaction had removed took the outcome of the transaction's other partitions.

**Fix.** An intent names its producer id and epoch, at the cost of one broker request per commit, and `RecordProbe` reads on to
that producer's transaction marker.

Once retention has deleted the records and the marker, the topic has no evidence. But a transaction hangs only in a partition that loses its leader, so an intent
also stores the leader epochs. A deleted record of an unconfirmed commit takes its transaction's outcome only if its epoch is unchanged. Otherwise the job stops, and
`sink.last-applied-commit` decides those partitions. That costs availability if a publisher fails during a commit, a leader changes, and the outage outlasts the retention.

**Test.** `KafkaCommitFaultTest.resendsThePartitionThatAnOperatorHasAborted`, `KafkaExpiredRecordsTest.asksForTheOutcomeOfExpiredRecordsThatAnOperatorMayHaveAborted` and
`continuesAfterItsRecordsHaveExpiredIfNoneCanHaveHung`.
