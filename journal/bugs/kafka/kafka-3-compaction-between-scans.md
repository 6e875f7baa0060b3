# Compaction between two scans removed rows from the later one

**Found by** a model's review of the fix of brokers-4, and reproduced on a real broker.

**Symptom.** Two scans of the same offsets returned two rows and one row.

**Cause.** Each record is a row, and Kafka may remove a superseded one at any time. Both scans have the last record of each key that is not deleted.

**Fix.** Partial. Equal declarations in a batch job [share one scan](brokers-4-scans-end-at-different-commits.md). Other scans decode different columns or ranges, so they
would need a copy of the raw records. Kafka does not tell when it has removed a record, and refusing every offset gap would refuse almost every compacted topic.

**Test.** `KafkaBatchReadTest.laterScanLacksASupersededRecordThatAnEarlierScanHasRead`, an expected failure.

A [contract](../../bounded-topics.md) has since replaced this fix and its test. `KafkaBatchReadTest` and `KafkaUpsertReadTest` cover it.
