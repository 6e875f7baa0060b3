# Committed Kafka records that were reported as hanging were sent again

Found by a model's run of a fault load on three replicated brokers, on an overloaded machine. After 20 faults, a topic had 150
unexpected records. The run kept no logs, so the cause below comes from reading the code, and is not confirmed for that run.

**Cause.** A stored report of a hanging transaction overruled the records themselves. A replica that lacks the transaction marker,
such as a deposed leader, can produce such a report for a committed transaction.

**Fix.** A record that a `read_committed` fetch returns counts as committed, whatever the report says.

**Test.** `KafkaCommitFaultTest.doesNotResendCommittedRecordsThatAStaleReplicaReportedAsHanging`, which writes the report itself.
