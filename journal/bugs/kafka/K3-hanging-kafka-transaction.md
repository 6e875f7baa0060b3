# A hanging Kafka transaction blocks its job

**Found by** a model's review of the documented limits; a model tester reproduced it.

**Symptom.** After a broker restart during a commit, a batch job stayed `COMMITTING`. Aborting the transaction by hand could duplicate
records.

**Cause.** Only a stream's marker was repaired, not records, batch markers or the fencing token.

**Fix.** Every hanging part is aborted, and the records decide what is sent again, whatever the marker says; see [the skipped commit
marker](services-1-kafka-commit-marker-skipped.md). The storage also has the last producer id. If Kafka has replaced it,
`ReplacedProducer` aborts its transaction as `kafka-transactions.sh` does. Kafka allows that only with a cluster permission, so a
client without it waits for the operator's abort and names the producer id. That refusal is not tested.

**Test.** `KafkaCommitFaultTest.resendsOnlyThePartitionThatGotNoCommitMarker`, the two `KafkaTest.repairsHangingMarker` tests, and
`writesIntentBeforeMarker` for commit 8245f5ce; `abortsATransactionWhoseProducerIdTheCoordinatorHasForgotten`.
