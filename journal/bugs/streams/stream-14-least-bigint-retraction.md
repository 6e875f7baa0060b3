# The least BIGINT could not be retracted

**Found by.** An independent model tester of stream state.

**Symptom.** The correction of such a row failed `SUM` and `AVG` with an overflow.

**Cause.** The plan negates a deleted value in its own type.

**Fix.** `SignedValues` emits that negation as two rows, the greatest value and 1. A wider type in the plan would have changed the state
layout, and left failed jobs failing.

**Test.** `StreamCorrectionTest.retractsLeastBigint`.
