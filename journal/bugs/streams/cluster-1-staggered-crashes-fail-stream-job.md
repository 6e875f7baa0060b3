# Workers that died 0.4 s apart failed a healthy stream job

**Found by** an independent model tester of the scheduling and client fixes.

**How it showed.** After SIGKILL to 10 of 12 workers, 0.4 s apart, the job had failed with `WORKER_CRASHED`.

**Cause.** Since [crashes count during a restore](core-4-restoring-stream-crashes-workers.md), each restart could meet the next crash of the same fault. The four restart delays
before the fifth crash added up to 0.75 s.

**Fix.** The restarts after the second, third and fourth crash wait until 1, 4 and 16 s after the first. The cost is that wait. Counting close
crashes as one would have let a poisoned job kill about twice as many workers. A series of crashes that lasts over 16 s and allows no
checkpoint still fails the job.

**Test.** `StreamRestartTest.survivesStaggeredCrashesOfMostWorkers`.
