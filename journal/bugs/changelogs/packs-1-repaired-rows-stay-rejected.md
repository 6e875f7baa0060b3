# packs-1: repaired rows reject each update that omits a large value

**Found by** an independent model tester of recent fixes. It is a cost of the fix of inputs-4; e39a200f does not have it.

**Symptom.** 1,000 rows of one partition become dead letters, and an update with all values repairs each of them. For 488 of the rows, each later update that omits a large value becomes a dead letter, so they stay outdated.

**Cause.** `OutdatedRows` cannot remove a repaired key from its Bloom filter, and lists only 256 repaired keys beside the 256 keys that it has not evicted.

**Fix.** Open.

**Test.** `system-tests/known-issues/kafka/repaired_rows_stay_rejected.py`.
