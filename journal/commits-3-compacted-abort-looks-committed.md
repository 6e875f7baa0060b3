# An operator's abort looked committed after compaction

Found by a model's review of the Kafka sink. One partition's records of a commit were never sent again.

**Cause.** A record that compaction had removed took the outcome of the transaction's other partitions.

**Fix.** An intent names its producer id and epoch, at the cost of one broker request per commit, and `RecordProbe` reads on to
that producer's transaction marker. Once Kafka has deleted the marker too, the topic has no evidence of the abort.

**Test.** `KafkaCommitFaultTest.resendsThePartitionThatAnOperatorHasAborted`.
