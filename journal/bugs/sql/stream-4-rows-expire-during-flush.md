# A RANGE window dropped rows during a flush

**Found by.** An independent model tester of stream state.

**Symptom.** An hourly sum behind `LAG` was 10 instead of 120, without a fault.

**Cause.** The barrier's watermark took effect before upstream operators had flushed. Their changes took several evaluations, and the first
removed rows that the second needed.

**Fix.** An evaluation removes rows by the previous barrier's watermark, also for sessions. Rows stay one barrier longer.

**Test.** `StreamCorrectionTest.rangeWindowKeepsRowsUntilAllChangesBeforeBarrierAreApplied`.
