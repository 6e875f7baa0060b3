# A busy partition trusted one wrong time

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** One wrong event among 180 made all later ones late, after a real gap or if it had the current time.

**Cause.** Two shortcuts of the [median rule](K7-punctual-events-become-late.md) saved 5 s of latency: a gap ended a partition's busy period, and a short jump to the worker's clock counted at once.

**Fix.** Both are removed.

**Test.** `WatermarkTrackerTest.ignoresCurrentTimeInBusyPartitionThatLagsAlsoAfterGap`.

A [contract](../../arrival-times.md) has since replaced this fix and its test. `WatermarkModelTest` and `WatermarkTrackerTest` cover it.
