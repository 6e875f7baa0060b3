# A monitored directory never discarded an outlier

**Found by.** An independent model tester of the stream fixes, before their release.

**Symptom.** A wrong time closed a window at the first pause, 20 s later.

**Cause.** Every scan restarted the outlier's timeout.

**Fix.** Only the scan that read the outlier does.

**Test.** `WatermarkTrackerTest.discardsOutlierDuringLaterScansOfDirectory`.

A [contract](../../arrival-times.md) has since replaced this fix and its test. `WatermarkModelTest` and `WatermarkTrackerTest` cover it.
