# Two crashes of one worker stall all batch jobs

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** No task started for 90 s, with seven of eight slots idle, until another job's task ended.

**Cause.** Since the fix of nodes-2, `TaskIsolator` moves a reservation back to the busy worker after its timeout, and a second task reserves the idle one without a timeout.

**Fix.** A task that waits for another worker reserves none, so the crashed worker runs other tasks and jobs. A straggler's backup reserves no worker (isolation-2).
The cost: a worker that keeps crashing takes further tasks, which then run alone, one at a time per worker.

The affected job still waited if all other workers ran long tasks. Its task now returns to an idle crashed worker after 30 s. A first attempt at that failed healthy jobs (isolation-1), because
the third crash counted against the task. Now a crash counts only on a new worker, or if no other exists. 

A poisoned row therefore waited for an idle worker before it failed its job. After two crashes that did not count, the task now runs in a free slot beside a long task. A healthy task succeeds there, and a poisoned one
crashes a new worker, which costs that long task its attempt. Once three different workers have crashed with it, each isolated crash counts. Without a free slot, nothing distinguishes a faulty task from a faulty worker.

**Test.** `RetrySimulationTest.runsJobsBesideLongTasksAfterTwoCrashesOfOneWorker` and `failsATaskThatCrashesItsWorkersBesideLongTasks`. `keepsCrashingAWorkerWhileLongTasksFillTheOthers` asserts the rest.
