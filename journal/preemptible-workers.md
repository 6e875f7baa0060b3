# Workers that are reclaimed, with and without notice

## Problem

SIGTERM ended a worker within 0.5 s. With 4 of 8 workers replaced per failure-free duration T, the nightly job took 2.1 T; at twice that rate it was half done after 5 T.
Lineage checkpoints did not help: none started while a stage had reruns, and their cost limit ignored the loss rate.

The floor for a drain is one transfer of the worker's outputs, which needs no slot. The floor without notice is the running task of each lost worker, plus one upload of each stage.

## With notice

| Option | Outcome |
|---|---|
| Run the operator's drain until a deadline | Not enough. It finishes the whole queue first, and starts all copies at once, so a kill finds none complete. |
| Upload to storage | Only when no other worker is left. A peer is one transfer away and storage two. |
| Move the queue at once, and copy 256 MiB at a time in order of task time per byte | Chosen |

## Without notice

Method: `ChurnBenchmark` in `master`'s tests, one seed. The *chain* has six shuffles of 30 s tasks; *nightly* has tasks of 0.1 to 2.5 s. Both have three tasks per worker and stage.
Copies take time there, but no bandwidth from the tasks. "Stalls" means unfinished after 5 T. The first table replaces the oldest worker by a crash.

| 100 workers; share replaced within T | Chain, 0.5 | Chain, 2 | Nightly, 0.5 |
|---|---|---|---|
| Only the higher crash limit | Stalls at 17%, with reruns of 8 times the first runs | Stalls at 17% | Stalls at 19% |
| Only checkpoints that follow the loss rate | 1.18 T | Fails with `WORKER_CRASHED` | Stalls at 19% |
| Both | 1.22 T | 1.31 T | Stalls at 19% |
| Both, early reads, and a rate that counts the losses within a burst | 1.28 T | 1.41 T | 1.38 T |

**Checkpoints.** Young's rule takes a checkpoint when the expected loss since the last one equals its cost. That allows a copy to cost n times the lineage, where n is the loss rate times the
duration of a recovery. A recovery that is interrupted starts again, so the code uses e^n - 1. Two bursts of losses show no rate. Otherwise the night run's one loss of
10% would start uploads that compete with its rescan.

**The wrong guess** was that checkpoints suffice. A task was dispatched only when all its inputs were available at once, which has a probability of about e^-n, and a download is a
recovery too. Readers now start without the missing outputs. They ask again each time that half of what they lack is available, so the messages grow with the logarithm of the missing maps.

**Crash limits.** Three crashes under one task failed its job, and among thousands of tasks chance provides them. The loss rate cannot set the limit, because a job that crashes
every worker would raise its own limit without bound. Only crashes count whose tasks have all succeeded since. That evidence takes a task's duration to arrive, and one run failed at 7% before it did. So three crashes of other
tasks' workers now add two to the limit at once.

**Silent losses** were first counted when the worker became `LOST`, 35 s late. They now count while it is `SUSPECT`, and are retracted if it returns.

That policy, replacing random workers:

| Workers, job, share replaced within T | T | Notice | Crash | Silence |
|---|---|---|---|---|
| 100, chain, 0.5 | 626 s | 1.01 T | 1.22 T | 1.18 T |
| 100, chain, 2 | 626 s | 0.99 T | 1.33 T | 1.39 T |
| 1,000, chain, 0.5 | 638 s | 1.09 T | 1.25 T | 1.34 T |
| 10,000, a narrow shuffle, 0.1 | 250 s | 1.07 T | 1.35 T | Not run to its end |
| 100, nightly, 0.5 | 41 s | 1.00 T | 1.38 T | 3.32 T |
| 100, nightly, 2 | 41 s | 0.98 T | 1.99 T | 55% done after 5 T |

Reruns stay under 1% of the task time in the first four rows, and the leader needs 0.44 cores at 10,000 workers. In the last two rows a worker goes silent every 0.8 and 0.2 s, and takes 3 s to become
`SUSPECT`, so every short stage waits for one. With an earlier form of the early reads, 12 crashes per second of the oldest of 1,000 workers left the nightly job at 42% after 5 T; that case was not run again.

## Short stages under silent losses

The nightly job on 100 simulated workers, seeds 1 to 3, as multiples of T:

| Share that goes silent within T | 0.5 | 1 | 2 |
|---|---|---|---|
| A suspect timeout of 3 s | 3.32, 4.59, 3.69 | 89 to 94% done after 5 T | 56% done after 5 T |
| Always 1 s | 1.82, 1.78, 1.77 | | 4.34, 4.68, 4.44 |
| **1 s while workers keep going silent** | 1.77, 1.75, 1.91 | 3.59, 2.24, 2.13 | 93% done after 5 T, 4.33, 4.37 |
| That, and no rerun waits for an idle slot | 2.10, 2.02, 1.95 | | 4.40, 4.72, 4.26 |
| That, and backups without the minimum of 1 s | 1.98, 1.82, 2.64 | | 4.48, 89% done after 5 T, 4.63 |

A fixed 1 s would turn ordinary pauses into reruns and stream restarts. `SilentChurnDetector` needs four bursts of silences that have not ended, plus one for each worker that was merely late.
Bursts count instead of workers, so that the loss of a rack cannot outweigh the late heartbeats of a busy cluster. Crashes at the highest rate cost about 2 T; to approach that, heartbeats would have to be more frequent than two per second.

With crashes at that rate, 6 of 20 seeds fail with `WORKER_CRASHED` within 6.5 s, before the job has seen enough bursts to raise its limit. Counting crashes instead of bursts would also
raise the limit of a job whose tasks all crash their workers, so [churn-2](bugs/scheduling/churn-2-chance-crashes-fail-new-job.md) needed another fix. It predates 668b3ccd: with and without that commit's changes, the same 28 of seeds 1 to 100 fail within 12 s.

## Few workers

Half of eight workers is four losses, and the rate ignored the first two. The nightly job with crashes, seeds 1 to 21:

| Policy | Median | Worst |
|---|---|---|
| A rate needs three bursts | 1.48 T | 1.86 T |
| That, and no rerun waits for an idle slot | 1.46 T | 1.80 T |
| **Two suffice if each is one worker** | 1.31 T | 1.43 T |
| One suffices | 1.21 T | 1.27 T |

The last would start uploads after every single loss, and simulated uploads take no bandwidth from tasks. With silent losses the chosen policy takes 1.63 T, and at worst 1.82 T.

## Real processes

[Performance](../docs/performance.md#shared-and-preemptible-machines) has the figures. Without notice, a job of 12 s misses its target of 1.6 T. A likely reason is that its first losses precede any rate,
and that each new worker compiles its code on the cores that the job uses.

## Departed workers

The leader kept an entry and an index for each worker of its epoch, and scanned them three times per tick. The registry now removes a worker a minute after its loss and reuses its index, and the log keeps 1,000 lost workers.
`ChurnBenchmark` without arguments alternates a new leader with one that has seen 100,000 workers. Once compiled, they need 36 to 100 ms and 38 to 115 ms per job, with medians of 54 and 73 ms, on a loaded host.

## Detailed rules

[SIGTERM](../docs/operations.md#workers) drains a worker. Its queued tasks move at once, and a running task that would miss the deadline gets a backup. Other workers copy its outputs, 256 MiB at a
time: first the [live](../docs/scheduling.md#disk-space) ones, by the task time that a byte saves, then those that only a recovery would read, and last those that storage has. If no other worker is left, it uploads its live outputs to storage.

For workers that end without a drain, the leader measures the loss rate. It needs two separate losses of single workers, or three bursts of losses. Pauses that end do not count. Then:

| Change | Condition |
|---|---|
| Each output of a stage is uploaded when its task finishes, also during a recovery. | The copy costs under e^n - 1 times the stage's lineage, where n is the number of losses expected during one recovery. |
| A task starts while some of its inputs are being recovered, and keeps what it has fetched. | n is at least 0.25. |
| The [limits on crashes](../docs/scheduling.md#limits-on-retries) of a task, and for running it alone, rise by two. | The job has seen three crashes that no task caused, and again each time that number doubles, up to 15 crashes of a task. |

A new leader measures the rate anew. If a task reaches its limit, and three other workers have crashed in the last 15 s, its job starts no task for up to 15 s. It fails only if no further crashes have raised the limit by then.
