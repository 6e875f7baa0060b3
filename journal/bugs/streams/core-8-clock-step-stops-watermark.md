# A backward step of a worker's clock stops all final rows

**Found by** an independent model tester of the core.

**Symptom.** After a clock that was an hour ahead had been corrected, no window closed, and the job named no wait cause.

**Cause.** The watermark waited for a partition discovery later than a time from before the step. Kafka's network client also
schedules its metadata requests by the wall clock.

**Fix.** The tracker detects a step against the monotonic clock and restarts its timers. The source's Kafka client uses a monotonic time.

**Test.** `WatermarkTrackerTest.measuresTimeoutsAcrossClockStep`.
