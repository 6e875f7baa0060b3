# Two crashes of one worker stall all batch jobs

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** No task started for 90 s, with seven of eight slots idle, until another job's task ended.

**Cause.** Since the fix of nodes-2, `TaskIsolator` moves a reservation back to the busy worker after its timeout, and a second task reserves the idle one without a timeout.

**Fix.** Not attempted.

**Test.** The known issue `final/isolated_task_waits_for_long_task.py`.
