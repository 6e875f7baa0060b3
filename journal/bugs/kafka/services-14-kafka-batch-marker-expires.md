# A batch job sends its Kafka records twice after its marker expires

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** A job whose other sink was down beyond `offsets.retention.minutes` sent 200 records for 100 rows.

**Cause.** For a batch commit, an absent marker meant "not applied".

**Fix.** Batch and dead-letter commits write intents, and a copy of their marker once they are complete. The sweep deletes both. This costs
two storage writes per commit.

**Test.** `KafkaCommitFaultTest.doesNotRepeatBatchCommitWhoseMarkerAndRecordsHaveExpired`.
