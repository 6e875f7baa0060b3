# A crashing worker failed a healthy job beside another job's long task

**Found by** an independent model tester of the fix of final-5.

**Symptom.** The job failed with `WORKER_CRASHED` after 40 s, although the other worker would have been idle after 60 s.

**Cause.** That fix returned the isolated attempt to the crashing worker, and its third crash failed the job.

**Fix.** The task waits for the other worker without a timeout. That wait is the remainder of final-5.

**Test.** `RetrySimulationTest.toleratesACrashingWorkerWhileTheOtherRunsALongTaskOfAnotherJob`.
