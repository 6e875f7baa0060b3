# An overloaded cluster suspected its healthy workers

**Found by** a model-run benchmark with 600 workers on 60 cores; see [packed-cluster.md](../../packed-cluster.md).

**How it showed.** That run had 1,144 false suspicions and almost no progress. With 64 cold workers on one core, a model tester counted 153
and 221 in one job, which finished.

**Cause.** The 1 s timeout for correlated silences caused most of the latter. Heartbeats also shared an I/O thread with commands, so parsing
the first command silenced every worker. Each suspicion adds backups and reruns, and the timeouts between workers add requests.

**Fix.** The 1 s timeout is removed, so the recovery from a silent rack starts 2 s later. Heartbeats have their own I/O thread.
`SuspectTimeout` lengthens the timeout while different workers are late at different times, and the timeouts between workers follow it. The
same job now has 28 false suspicions, 27 of them in one burst. It took 183 s without start-up caches on a busy machine, which is not
comparable with the tester's 96 and 124 s. Two intermediate versions had 65 and 64: one without the separate thread, and one in which the
new timeout of the control connection counted a busy I/O thread as silence.

**The collapse.** On 600 workers some worker is silent at every moment. To get that on one core, 56 cold workers of 176 MB with start-up caches ran two
shuffles of 2,000 partitions, and after the scan one random worker was paused every 0.7 s, for 3 to 7 s. Each row is one run.

| Version | Pauses | Result | Suspicions | Recomputed tasks |
|---|---|---|---|---|
| f316c2a | No | 108 s | 10 | 0 |
| 272d3c3b | No | 121 s | 229 | 0 |
| 272d3c3b | Yes | No first run finished from 123 s until the stop at 230 s | 527 | 382 |
| With the fix above | Yes | 156 s | 1 | 0 |
| With the two further fixes | Yes | 161 s | 0 | 0 |

A stage starts only when all its inputs are available. Each suspicion started reruns that fetched from all workers, and most were cancelled when the worker
returned, by which time another was suspect. The longer timeout ends that cycle. Two further causes show only with more workers:

- Each announcement of changed sources made every blocked reader ask all sources again, up to 600 requests every 1.8 s. Retries now ask the changed and
  unanswered sources, and rounds over all sources have a backoff that no announcement resets.
- The timeouts for broken paths did not grow under overload. On 600 simulated workers with a pause every 0.3 s, 20 healthy workers were excluded and the job took 193 s. It now
  takes 77 s, with none excluded.

Raising the longest suspect timeout to 31.5 s did not speed up a simulated job with pauses of up to 29 s, and was not kept. The run on 60 machines was not repeated.

**The night run.** 407a589b ran it with 600 workers of 176m on 32 cores, 100M scans and 2,000 partitions. The batch took 171 s cold, 155 s beside the
stream, and 175 s with the fault schedule, with no failed attempt. Its digests, a sample against DuckDB and the billing totals were exact. 688ddae also
finished on one machine, so this run alone does not show the fix.

**Test.** `WorkerRegistryTest`, `OverloadSimulationTest` and `FetchPlanTest.retriesOnlyTheAnnouncedSourcesInALargeCluster`.
