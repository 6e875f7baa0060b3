# An event that is an hour ahead advances the watermark at once

**Found by** an independent model tester of the stream runtime.

**Symptom.** A slightly fast producer's buffered events were late after one wrong event.

**Cause.** Only the range of the deferred times was kept, and the watermark followed the clock through that range.

**Fix.** `DeferredEventTimes` keeps a bounded sample of real event times, and the watermark advances only to one of them. A deferred time is
dropped once a later event of its partition would be late by it.

**Test.** `WatermarkTrackerTest.ignoresFutureEventAmongThoseOfSlightlyFastClock`.
