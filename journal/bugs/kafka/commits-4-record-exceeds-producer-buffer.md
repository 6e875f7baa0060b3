# A record above `properties.buffer.memory` blocked its commit

Found by an independent model tester of the Kafka and PostgreSQL connectors. A batch job was unfinished after 45 s.

**Cause.** The verification compared records only with `max.request.size`, and the producer's error counted as an outage.

**Fix.** The buffer size also limits records and batches.

**Test.** `KafkaCommitFaultTest.rejectsARecordThatExceedsTheProducerBufferBeforeTheDecision`.
