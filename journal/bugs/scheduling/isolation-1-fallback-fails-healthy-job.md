# A crashing worker failed a healthy job beside another job's long task

**Found by** an independent model tester of the fixes to scheduling.

**Symptom.** `WORKER_CRASHED` after about 40 s.

**Cause.** The first fix of final-5 returned an isolated task to the crashed worker after 30 s.

**Fix.** That fallback is removed, so the task waits for another worker.

**Test.** `RetrySimulationTest.toleratesACrashingWorkerWhileTheOtherRunsALongTaskOfAnotherJob`.
