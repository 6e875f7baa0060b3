# A watermark reset overwrote published totals

**Found by.** An independent model tester of the billing job.

**Symptom.** After `stream.watermark.reset-to`, a total of 1,000 became 5. With final rows, a window was appended twice.

**Cause.** Nothing recorded which state had expired.

**Fix.** Each operator records the ranges of event times that its state has depended on, and which of them a watermark has passed. After a
reset, the sources treat those as late. One bound instead of ranges would have made the reset useless. The ranges are conservative: small
gaps are covered, and an older checkpoint covers all times up to the upgrade. They add up to 16 ranges per operator and task to a
checkpoint.

**Test.** `StreamPlanTest.resetWatermarkAcceptsOnlyTimesWithoutExpiredState`.
