# Two crashes of one worker stall all batch jobs

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** No task started for 90 s, with seven of eight slots idle, until another job's task ended.

**Cause.** Since the fix of nodes-2, `TaskIsolator` moves a reservation back to the busy worker after its timeout, and a second task reserves the idle one without a timeout.

**Fix.** A task that waits for another worker reserves none, so the crashed worker runs other tasks and jobs. A straggler's backup reserves no worker (isolation-2).
The cost: a worker that keeps crashing takes further tasks, which then run alone, one at a time per worker.

**Failed attempt.** The affected job still waits if all other workers run long tasks. Returning to the crashed worker after a timeout failed healthy jobs (isolation-1).

**Test.** `RetrySimulationTest.runsOtherJobsBesideLongTasksAfterTwoCrashesOfOneWorker`, and the known issue `final/isolated_task_waits_for_long_task.py`.
