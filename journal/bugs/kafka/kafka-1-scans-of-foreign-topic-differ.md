# Two scans of another producer's compacted topic ended at different offsets

**Found by** a model's review of the fix of brokers-4, and reproduced on a real broker.

**Symptom.** The later scan had a record that the earlier one lacked.

**Cause.** The end stayed fixed only if this cluster had written the topic. Otherwise each scan that met an offset gap continued to the current end.

**Fix.** Several scans fix the end of any compacted topic.

**Cost.** The refusal of [ledger-6](ledger-6-compacted-read-mixes-checkpoints.md) applies to these topics too.

**Test.** `KafkaBatchReadTest.repeatedScanOfAnotherProducersCompactedTopicDoesNotMoveItsEnd`.

A [contract](../../bounded-topics.md) has since replaced this fix and its test. `KafkaBatchReadTest` and `KafkaUpsertReadTest` cover it.
