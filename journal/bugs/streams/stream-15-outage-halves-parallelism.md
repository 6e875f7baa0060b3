# An outage halved a job, and a drain repeated its input

**Found by.** Independent model testers of the core and of the operator's procedures, from reading the code. The coordinator's simulation reproduced each case.

| Symptom | Cause | Fix |
|---|---|---|
| A source or sink outage of 10 minutes halved a busy job | `ParallelismPolicy` took tasks that wait for tasks without load | A wait cause restarts the 10 minutes |
| A drain repeated up to half an interval of input | It restarted the tasks between two barriers | It first takes a checkpoint |
| Five workers that went silent in turn failed a job with a slow restore | Each loss counted as a crash | Moves within 16 s count as one crash |

A stop during a restart takes no last checkpoint, and that is harmless. The new tasks would have read nothing at their first barrier. The stop still waits for
the decided checkpoints, and a resume reads the rest.

**Test.** `StreamCoordinatorTest.keepsParallelismThroughOutage`, `takesCheckpointBeforeLeavingDrainingWorker` and `stopDuringRestartWaitsForDecidedCheckpoints`;
`StreamRestartTest.survivesWorkersThatGoSilentOneAfterAnotherBeforeSlowRestore`.
