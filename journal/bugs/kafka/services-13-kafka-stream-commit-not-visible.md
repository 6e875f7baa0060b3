# A batch job sees a stream's Kafka sink one checkpoint behind

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** With slow transaction markers, 12 of 40 reads saw unequal row counts in Kafka and PostgreSQL.

**Cause.** A stream commit returned at the coordinator's acknowledgement, which precedes the markers.

**Fix.** Every commit waits until the coordinator has completed the transaction. A stream's publication takes that much longer.

**Test.** `KafkaCommitFaultTest.returnsFromStreamCommitOnlyAfterItsTransactionMarkers`.
