# A read with a fixed end silently lacked a compacted key

**Found by** a model's review of `CompactionProbe`, and reproduced on a real broker.

**Symptom.** The read succeeded with one of two keys.

**Cause.** Both proofs examined the records after the end. The record that had replaced the missing key was no longer among them, because a second
compaction had replaced it too, or because it was a tombstone and had expired.

**Fix.** After either proof, the probe checks that every offset from the end to the stable offset of the read still has its record.

**Cost.** Those records are fetched once more. A read is also refused if compaction has removed only aborted records after its end.

**Test.** `KafkaBatchReadTest.repeatedScanFailsIfALaterTombstoneHasRemovedAKeyAndExpired` and
`repeatedScanFailsIfASecondCompactionRemovesTheSuccessorOfAMissingKey`.

A [contract](../../bounded-topics.md) has since replaced this fix and its test. `KafkaBatchReadTest` and `KafkaUpsertReadTest` cover it.
