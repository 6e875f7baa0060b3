# followup-5: an overwrite fails for a partition that a join skips

**Found by** an independent model tester of the fixes to SQL.

**Symptom.** An `INSERT OVERWRITE` whose partitions are selected by a join with an aggregate of its own table is refused. 272d3c3b accepts it.

**Cause.** `PartitionSelection` takes the aggregate for the written rows, and omits a join with an input that reads the table.

**Fix.** None yet. Each narrower rule so far has silently kept emptied partitions (rewrites-2, followup-4).

**Test.** The expected failure `followup-5`.
