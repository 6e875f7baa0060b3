# Two crashes of one worker stall all batch jobs

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** No task started for 90 s, with seven of eight slots idle, until another job's task ended.

**Cause.** Since the fix of nodes-2, `TaskIsolator` moves a reservation back to the busy worker after its timeout, and a second task reserves the idle one without a timeout.

**Fix.** A task that waits for another worker reserves none, so the crashed worker runs other tasks. After 10 s, the task accepts a worker that crashed with it if all others have had another job's task for 30 s.
The cost: a further crash of that worker during this attempt fails the job, because it cannot be distinguished from a poisoned task.

**Test.** `RetrySimulationTest.completesJobsBesideLongTasksAfterTwoCrashesOfOneWorker` and the two tests after it.
