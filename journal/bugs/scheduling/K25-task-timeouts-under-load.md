# Healthy tasks timed out on a busy machine

**Found by** `PoisonedTaskTest`, which once counted 5 failed attempts where it allows 4.

**How it showed.** With the test on one core beside three busy loops, `THROW` had 11 failed attempts and `LOOP` had 7.

**Cause.** The test sets `batch.task.timeout` to 2 s. The timeout counted the time in which a task waited for a core, so healthy tasks failed while they loaded classes.

**Fix.** While a stalled task's thread is runnable, time counts by the CPU share that it gets, but by at least an eighth. The healthy job that was once unfinished
after 180 s did not recur. In the run above the four cases took 173 s together, so starvation at that run's far higher load can explain it, as can batch-6.

**Test.** `TaskThreadsTest.countsNoTimeWithoutCpuTowardTheTimeout`.
