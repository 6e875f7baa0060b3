# Punctual events become late after a wrong time that is in the past

**Found by** a model's review of the documented limits; a model tester reproduced it.

**Symptom.** In a replay, and among local times west of UTC without a clock skew, one event of a fast clock closed the window of the events
that followed it.

**Cause.** The wrong time precedes both the worker's clock and the record's Kafka timestamp, so neither limits it.

**Fix.** `EventTimeOutliers` requires corroboration: a time counts once the next event of its partition is not far behind it. In a backlog or a busy
partition, a last event that jumps ahead waits up to 5 s for that event. A contradicted time is discarded if events keep arriving. It counts after 5 s if the input ends,
because a small unordered file must still close its windows. The cost is those 5 s for the last windows of such inputs.

**What remains.** Two wrong events within 5 s, a wrong event in the last 5 s before a pause, and the wrong last event of a quiet partition. In the last case
the input is an event at 12:00 and one at 12:30, both appended at 13:00. The same input comes from a right clock and half an hour without events, and then the window
of 12:00 must close within the checkpoint interval. Any timeout breaks that promise for every sparse input, and still fails if the next punctual event comes after it.
The late events are dead-lettered or fail the job, so none is lost silently. A negative `stream.watermark.max-clock-skew` gives the missing information for
local times, and a keyed sink without a retention has no late events.

Two related cases are fixed: [records that a failed follower hides](billing-1-unwritable-partition-idle.md), and a stored watermark in the
future that stopped one partition from holding the others back.

**Test.** `system-tests/known-issues/run K7`, which is expected to fail, `WatermarkTrackerTest.ignoresFastClockInReplay`,
`ignoresFastClockAmongLiveEventsWestOfUtc`, and
`WatermarksTest.discardsStoredPartitionWatermarkInTheFuture`.
