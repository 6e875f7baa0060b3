# A blocked source task reports busy partitions as idle

**Found by** an independent model tester of the stream runtime.

**Symptom.** Backpressure alone made 660,000 ordered events late.

**Cause.** The idle time ended at the current time, also while the task was blocked or a response was overdue.

**Fix.** It ends at the request time of the last fetch and metadata responses that showed the partition empty and writable.

The tester's `storage` case later showed 600 of 1,290 cents without dead letters. That is no loss: its last event jumps by 10 minutes, and the script reads the sink during the 5 s for which
[such a time is withheld](K7-punctual-events-become-late.md). A trace had 731 of 1,558 cents after 4.7 s, and all after 5.8 s.

**Test.** `WatermarkTrackerTest.countsNoIdleTimeAfterTheLastObservation`.
