# The state of a DATE watermark expired at the upgrade

**Found by.** An independent model tester of the stream state fixes, before their release.

**Symptom.** A running job of 272d3c3b lost its live totals, or appended running totals as final rows.

**Cause.** The source converted days to microseconds for every plan, but stored time bounds take days as microseconds.

**Fix.** The source converts only if its plan says so. A resume takes the new plan, and converts a watermark that is a day number.

**Test.** `StreamPlanTest.storedPlanThatTakesDaysAsMicrosecondsKeepsOpenDay` and `ResumedStreamTest.convertsWatermarkThatIsDayNumber`.
