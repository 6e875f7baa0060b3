# Windows over TIMESTAMP_LTZ were never final

**Found by.** An independent model tester of stream state.

**Symptom.** `TUMBLE` into a table without a key was refused, and with a retention no state expired.

**Cause.** `TimeBounds` lost the bound at the cast of the window columns.

**Fix.** Bounds pass through conversions between dates and timestamps, and through every spelling of a `DATE_TRUNC` unit from seconds to
years.

**Test.** `StreamPlanTest.groupByTimeBecomesFinalAfterItsLastEvent`.
