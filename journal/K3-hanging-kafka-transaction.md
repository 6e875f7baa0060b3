# A hanging Kafka transaction blocks its job

**Found by** a model's review of the documented limits; a model tester reproduced it.

**Symptom.** After a broker restart during a commit, a batch job stayed `COMMITTING`. Aborting the transaction by hand could duplicate
records.

**Cause.** Only a stream's marker was repaired, not records, batch markers or the fencing token.

**Fix.** Every hanging part is aborted, and the records decide what is sent again, whatever the marker says; see [the skipped commit
marker](services-1-kafka-commit-marker-skipped.md). If Kafka has replaced the producer id meanwhile, only a client with a cluster permission
can abort the transaction. The job then waits for the operator's abort, which is now safe. That case is not tested.

**Test.** `KafkaCommitFaultTest.resendsOnlyThePartitionThatGotNoCommitMarker`, the two `KafkaTest.repairsHangingMarker` tests, and
`writesIntentBeforeMarker` for commit 8245f5ce.
