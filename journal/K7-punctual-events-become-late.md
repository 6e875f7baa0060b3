# Punctual events become late after a wrong time that is in the past

**Found by** a model's review of the documented limits; a model tester reproduced it.

**Symptom.** In a replay, and among local times west of UTC without a clock skew, one event of a fast clock closed the window of the events
that followed it.

**Cause.** The wrong time precedes both the worker's clock and the record's Kafka timestamp, so neither limits it.

**Fix.** None is possible for this case. When the watermark is computed, the input is an event at 12:00 and one at 12:30, both appended at
13:00. The same input comes from a right clock and half an hour without events, and then the window of 12:00 must close without further
input. Waiting for a second event would leave that window open for good, and would fail again with two wrong events. The late events are
dead-lettered or fail the job, so none is lost silently. A negative `stream.watermark.max-clock-skew` gives the missing information for
local times, and a keyed sink without a retention has no late events.

Two related cases are fixed: [records that a failed follower hides](billing-1-unwritable-partition-idle.md), and a stored watermark in the
future that stopped one partition from holding the others back.

**Test.** `system-tests/known-issues/run K7`, which is expected to fail, and
`WatermarksTest.discardsStoredPartitionWatermarkInTheFuture`.
