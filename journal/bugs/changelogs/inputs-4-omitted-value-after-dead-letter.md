# inputs-4: an update got an outdated large value after a dead letter

**Found by** an independent model tester of clients and connectors.

**Symptom.** A Debezium update changed a large value and set a timestamp to `infinity`, so it became a dead letter. The next update corrected the timestamp and omitted the large value. The view then had its new columns with the value from before the dead letter.

**Cause.** `RowAssembler` dropped a malformed record without a trace in its key's state, so `ChangelogOperator` completed the next change from an older row.

**Fix.** `RejectedChanges` keeps the keys of dead letters in the partition's position, with the columns that those changes left unchanged. A later change that omits another column becomes a dead letter too.
The key's state was not used: that needs a new kind of row, which a worker of e39a200f would apply as an upsert.

A position lists 256 keys. `OutdatedRows` moves older ones to a [list of hashes](packs-1-repaired-rows-stay-rejected.md), and from there to a Bloom filter, so an eviction can reject a valid update but never accepts an outdated value.
A flag for the whole partition would reject every omitted value after 257 dead letters. A filter cannot remove a key, so the position also lists the last 256 rows that a complete change has repaired.
Records without a key, and those with a NULL primary key, had left no entry; they now do.

**Cost.** Up to 14 KiB more per partition with over 256 such keys, besides that list. The filter's false matches are dead letters: 2% of the updates that omit a value once it has 8,000 keys, and most at 30,000.

**What remains.** A key that moves to another partition is not followed. Another task can read that partition, and can do so before the dead letter is read, so this needs the fix of [cdc-6](cdc-6-omitted-value-from-outdated-row.md) too.
Neither is a row that changes its record key after a dead letter without a readable primary key. That would need the rejection of every omitted value in the partition.

**Test.** `KafkaFormatsTest.rejectsOmittedValueThatRejectedChangeMayHaveSet` and `rejectsOmittedValueOfEvictedKeyUntilItsCompleteChange`; `OutdatedRowsTest`. `acceptsOmittedValueInAnotherPartitionThanRejectedChange` and `acceptsOmittedValueUnderAnotherRecordKeyIfRejectedChangeHasNoPrimaryKey` show what remains.
