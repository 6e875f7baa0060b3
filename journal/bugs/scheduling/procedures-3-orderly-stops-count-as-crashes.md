# Stopping the workers one after another failed the running jobs

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After SIGTERM to eight workers, one second apart, a batch job and a stream job had failed with `WORKER_CRASHED`.

**Cause.** The leader could not tell an orderly stop from a crash.

**Fix.** A worker announces its shutdown, unless code in its process has called `System.exit`, as a poisoned task might.

**Test.** `countsNoOrderlyStopAsACrash` in `DrainSimulationTest` and `StreamRestartTest`.
