# A restart forgets the times of checkpointed events

**Found by** an independent model tester of stream state.

**Symptom.** After a resume in the middle of a directory scan, a window stayed open although a later event was committed.

**Cause.** A checkpoint had the position after the event, but only the confirmed watermark.

**Fix.** A checkpoint also stores each partition's latest unconfirmed time and latest deferred time, and the tracker restores them.

**Test.** `WatermarkTrackerTest.restoresEventTimesThatTheWatermarkDidNotReflect` and
`WatermarksTest.storesPendingTimesUntilTheirPartitionReportsNone`.
