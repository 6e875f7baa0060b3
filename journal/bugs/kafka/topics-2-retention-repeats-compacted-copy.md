# topics-2: retention makes the copy of a compacted topic start again

**Found by** an independent tester of the fix for L9.

**Symptom.** A bounded read of a `compact,delete` topic started at a timestamp before its first record. Each attempt during which retention deleted a copied record ended with `INPUT_CHANGED` and the advice to raise `delete.retention.ms`. e39a200f returned the rows.

**Cause.** `TopicCopier` moves a view's start past deleted records only for `earliest-offset`. For other starts, `ExpiredTombstoneCheck` takes them for compacted records without a successor.

**Fix.** A start at a timestamp moves too, as it would in a later plan. So does that of a partition without a group offset under `auto.offset.reset` = `earliest`; the plan lists such partitions.
Moving the start had a fault of its own: with a shared writer the end cannot move, so a key that was updated after the end lost its only record. The copier now scans the records after the end, and fails the attempt at such a key.

Specific offsets and committed group offsets do not move, because a later plan could not read them either.

**Test.** `KafkaBatchReadTest.copyFromTimestampOmitsTheRecordsThatRetentionDeletes`, `copyWithSharedWriterFailsIfRetentionDeletesRecordOfUpdatedKey`, `copyForGroupWithoutOffsetsOmitsTheRecordsThatRetentionDeletes` and `copyFromCommittedOffsetFailsIfRetentionDeletesRecord`.
