# After a failover, reruns ignored the recovery budget

**Found by** an independent model tester of scheduling and recovery.

**How it showed.** Seven reruns ran on nine slots while another job had 990 tasks waiting.

**Cause.** A new leader does not know which tasks a dead worker had finished, so their reruns were first runs. So were the tasks of a new
generation.

**Fix.** A new generation remembers which tasks had finished. A new leader takes the gaps among the reported tasks for losses, since tasks
start roughly in order. That is an estimate: logging every finished task would be exact, but would put the log on the path of each task. That
missed a stage that lost most of its results, so `FinishedTaskLog` now logs the finished tasks after each eighth of a stage. The estimate covers
only the tasks since the last record, and it can throttle tasks that had never run.

**Test.** `RecoveryBudgetSimulationTest`.
