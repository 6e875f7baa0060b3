# A WATERMARK on a DATE never advanced

**Found by.** An independent model tester of stream state.

**Symptom.** The job ran and never wrote a row.

**Cause.** Nothing checked the type, and days were read as microseconds.

**Fix.** A DATE counts as its midnight. Other types are refused if the job depends on the watermark.

**Test.** `StreamPlanTest.groupByTimeBecomesFinalAfterItsLastEvent` and `refusesWatermarkOnOtherType`.
