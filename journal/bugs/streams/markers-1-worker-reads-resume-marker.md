# markers-1: a job with a kept and an accepted change hangs under a former leader

**Found by** an independent model tester of recent fixes.

**Symptom.** After a master of e39a200f led again, such a job's tasks restarted on an upgraded worker. The job stayed `RUNNING` without progress, instead of failing with `UNACCEPTED_CHANGE`. No release has this fault.

**Cause.** Its stored plan has both a cleared release number and the `ResumeMarker`. `PreviousLeaderCheck` decoded the marker's invalid type, and threw an `IllegalArgumentException` that the worker does not report.

**Fix.** The check removes the marker first.

**Test.** `MeaningChangesTest.workerRefusesJobWithKeptChangeAndResumeMarker`.
