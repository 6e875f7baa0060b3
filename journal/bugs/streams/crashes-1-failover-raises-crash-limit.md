# crashes-1: after a failover, a stream job's own crash raised its limit of crashes

**Found by** a model that read the code, and confirmed in the simulator.

**Symptom.** A job that froze its workers did not fail at the fifth.

**Cause.** A new leader knew only the workers of its own executions, so the loss of any other looked unrelated to the job.

**Fix.** It also knows the silenced workers in the log, and those that register with tasks of the job that it cancels.

**Test.** `StreamRestartTest.takesNoWorkerThatTheJobHasSilencedBeforeAFailoverForAnUnrelatedCrash`.
