# packs-1: repaired rows rejected each update that omits a large value

**Found by** an independent model tester of the fix for [inputs-4](inputs-4-omitted-value-after-dead-letter.md), which caused it.

**Symptom.** 1,000 rows of one partition became dead letters, and an update with all values repaired them. For 488 of them, each later update that omitted a large value was a dead letter too.

**Cause.** All but 256 keys moved to a Bloom filter, which cannot remove a key, and a position exempts only 256 repaired rows from it.

**Fix.** An evicted key first moves to a list of 64-bit hashes, from which a complete change removes it. The partitions of a topic share 65,536 hashes equally, so the size of a checkpoint does not grow with their number.

**Cost.** Up to 512 KiB per topic in each checkpoint, and about 4 MB of heap, until the rows are repaired.

**What remains.** The keys beyond a partition's share still move to the filter. An exact set of any size must be in the key's state, which needs a kind of row that e39a200f cannot read.

**Test.** `KafkaFormatsTest.acceptsOmittedValuesOfManyRejectedRowsAfterTheirCompleteChanges`. `OutdatedRowsTest.rejectsRowInFilterAfterItsCompleteChangeIsEvicted` shows what remains.
