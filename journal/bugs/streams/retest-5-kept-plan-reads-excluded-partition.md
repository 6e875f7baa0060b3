# A kept plan read partitions that its filter excludes

**Found by.** An independent model tester of the latest fixes.

**Symptom.** The resume of an unchanged script failed on a malformed file in an excluded partition.

**Cause.** The first fix of [edits-4](edits-4-kept-plan-reads-pruned-table.md) did not prune the table at all.

**Fix.** The conjuncts that both plans have still prune it.

**Test.** `ResumedStreamTest.keptPlanReadsSplitsThatNewFilterWouldPrune`.
