# followup-1: two distant wrong event times confirmed each other

**Found by** an independent model tester of the fixes to streams.

**Symptom.** In a replay, two times that were a day ahead, with 50,000 punctual events between them, made the following events late, as in 272d3c3b. So did one such time that only out-of-order events followed.

**Cause.** `EventTimeOutliers` let any two outliers confirm each other, and ignored events that no watermark had made late yet.

**Fix.** The [median of a sample](K7-punctual-events-become-late.md) replaces both rules. Only an event before the partition's reported watermark is left out of it.

**Test.** `WatermarkTrackerTest.ignoresFastClockInReplay`, which has its pair of wrong times again, and `ignoresFastClockThatOnlyOutOfOrderEventsFollow`.

A [contract](../../arrival-times.md) has since replaced this fix and its test. `WatermarkModelTest` and `WatermarkTrackerTest` cover it.
