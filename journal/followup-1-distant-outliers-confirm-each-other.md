# followup-1: two distant wrong event times confirm each other

**Found by** an independent model tester of the fixes to streams.

**Symptom.** In a replay, two times that are a day ahead, with 50,000 punctual events between them, make the following events late, as in 272d3c3b.

**Cause.** `EventTimeOutliers` lets any two outliers confirm each other.

**Failed attempt.** The first rule for K7 withheld both. It then never closed a window beside a producer whose clock is in 1970 (state-1), whose input has the same form. The fix of state-1
therefore removed the pair from `WatermarkTrackerTest.ignoresFastClockInReplay`. Weighing both sides by their event counts has not been tried.

**Test.** The expected failure `followup-1`.
