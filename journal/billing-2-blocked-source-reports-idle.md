# A blocked source task reports busy partitions as idle

**Found by** an independent model tester of the stream runtime.

**Symptom.** Backpressure alone made 660,000 ordered events late.

**Cause.** The idle time ended at the current time, also while the task was blocked or a response was overdue.

**Fix.** It ends at the request time of the last fetch and metadata responses that showed the partition empty and writable.

**Test.** `WatermarkTrackerTest.countsNoIdleTimeAfterTheLastObservation`.
