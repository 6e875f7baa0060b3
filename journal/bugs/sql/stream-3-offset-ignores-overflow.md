# An offset ignored the overflow rows

**Found by.** An independent model tester of stream state.

**Symptom.** `ORDER BY ... LIMIT 5 OFFSET 10` returned no rows, and later wrong ones, after one checkpoint deleted 600 leading rows.

**Cause.** Overflow rows were promoted only if one more row changed the result. With fewer candidates than the offset, both results were
empty.

**Fix.** The comparison includes the skipped rows. With an offset, promoted rows are applied as insertions, so the next change also corrects
a result that an earlier release left wrong.

**Test.** `StreamCorrectionTest.offsetReadsOverflowAfterAllCandidatesAreDeleted`.
