# After a pause of all workers, all tasks stayed on the first to return

**Found by** an independent model tester of the billing stream.

**How it showed.** Four tasks shared one worker beside three idle ones, and the lag grew without bound.

**Cause.** A job restarted as soon as one worker was usable, and nothing reconsidered that placement.

**Fix.** After a checkpoint, `RebalancePolicy` restarts a job that has lacked slots for 10 s while other workers have free ones. The delay
doubles with each such move, because the free workers may be the broken ones. The cost is one more restore after a worker returns to a
cluster without spare slots.

**Test.** `StreamRestartTest.spreadsTasksAgainAfterAPauseOfAllWorkers`.
