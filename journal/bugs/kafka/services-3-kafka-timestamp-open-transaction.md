# An open transaction makes the timestamp modes select a wrong offset

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** A batch job read 2 of 10 records, and a stream job read 8 records before its start time.

**Cause.** Under `READ_COMMITTED`, ListOffsets finds nothing at or above the last stable offset. That was taken for the end of the
partition.

**Fix.** The lookup and its fallback use `READ_UNCOMMITTED`. The read waits for the transaction, and names it.

**Test.** `KafkaTest.selectsOffsetOfTimestampBehindOpenTransaction`.
