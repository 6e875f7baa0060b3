# An overloaded cluster suspected its healthy workers

**Found by** a model-run benchmark with 600 workers on 60 cores; see [packed-cluster.md](packed-cluster.md).

**How it showed.** That run had 1,144 false suspicions and almost no progress. With 64 cold workers on one core, a model tester counted 153
and 221 in one job, which finished.

**Cause.** The 1 s timeout for correlated silences caused most of the latter. Heartbeats also shared an I/O thread with commands, so parsing
the first command silenced every worker. Each suspicion adds backups and reruns, and the timeouts between workers add requests.

**Fix.** The 1 s timeout is removed, so the recovery from a silent rack starts 2 s later. Heartbeats have their own I/O thread.
`SuspectTimeout` lengthens the timeout while different workers are late at different times, and the timeouts between workers follow it. The
same job now has 28 false suspicions, 27 of them in one burst. It took 183 s without start-up caches on a busy machine, which is not
comparable with the tester's 96 and 124 s. Two intermediate versions had 65 and 64: one without the separate thread, and one in which the
new timeout of the control connection counted a busy I/O thread as silence. The collapse itself was not reproduced, and the run with 600
workers was not repeated.

**Test.** `MembershipTest`.
