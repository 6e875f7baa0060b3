# A slow compaction could hide a tombstone from the copy of a topic

**Found by** a model's review of the project's record.

**Symptom.** The copy kept a deleted row. A real broker shows it if `delete.retention.ms` is raised during the copy, after the tombstone has expired.

**Cause.** The copier skipped its second count if `delete.retention.ms` exceeded the copy's time by 6 hours. But the retention counts from the start of a compaction, which can take any time, and each replica is compacted on its own.

**Fix.** The copier always counts the records before a partition's last gap again. Failing at any difference would refuse every busy topic, so `ExpiredTombstoneCheck` then compares keys:
compaction removes a record before its tombstone, so the last copied record of a key must still exist, or have no gap after it. The end first moves past the successors of the removed records.
Records that retention has deleted cannot be verified, so a read from the earliest offsets omits them, as a later plan would.

**Cost.** A topic with gaps is read twice up to its last gap. A compaction during the copy adds a third read and a sort of the keys. If the end cannot move, a record that a later one replaces during those reads fails the attempt.

**What remains.** A stream job's first read of a changelog still allows 6 hours for a compaction, in `TopicReader.checkTombstoneRetention`. Its reader keeps no keys, and failing at every gap would refuse every compacted topic.
`KafkaClusterTest.missesTombstoneThatExpiresEarlierThanTheRetentionImplies` shows it.

**Test.** `KafkaBatchReadTest.copyFailsIfATombstoneExpiresBetweenTheReadsOfItsRecordAndItself`, `copyContinuesIfCompactionReplacesACopiedRecord` and `copyStartsAfterTheRecordsThatRetentionDeletesBeforeTheirVerification`.
