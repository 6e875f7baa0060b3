# Stage latency: what a batch job waits for

## Problem and method

On 199 workers, slots ran tasks for 24 of the 85 s after the scan. The runs below are the night run with 300M scans on 60 one-core workers
and eight MinIO nodes; four workers belong to the stream when it runs. With 200 partitions a worker has about 3.4 tasks per stage, as
600 workers have with 2,000. With 2,000 partitions the small stages resemble the confined ones of a large cluster. Nothing here ran on
more than 60 workers. Times are single warm runs unless several are listed.

| Phase, 2,000 partitions, before | Wall time | Task time per worker | Other bound |
|---|---|---|---|
| Submission | 2.1 s | | |
| Scan | 18.3 s | 16.6 s | 15.5 s for the store |
| Deduplication; window | 5.4 s; 4.2 s | 3.5 s; 2.4 s | 1.2 s and 1.0 s for the bytes |
| The joins with all scans | 5.3 s | 3.0 s | 1.0 s for the broadcast's bytes |
| 15 small rounds | 9.0 s | 1.2 s | 1.4 s for the requests |
| Commit | 8.9 s | | |

The first guess was the path from a stage's last task to the next stage's first. It takes 10 to 50 ms, planning and logging included, and
240 ms once, for a step of 15 stages. That is about 1 s per job, so it was left alone.

## The commit

Each of the several thousand sink tasks wrote a manifest. The publisher, on one core, read each twice and requested the metadata of each
file twice. A stage may now send 4 MiB of file descriptions through the leader, and a batch commit of under 16,384 files lists their
directories. The commit took 8.9 and 8.5 s before, and 3.4, 3.0, 4.2, 3.9 and 4.1 s after. The sinks are still verified one after another,
because doing so in parallel would multiply the publisher's memory.

## Placement

| Change | Reason |
|---|---|
| Prefetch at 60% and 85% of the maps | Cores and the network idle during the scan and during each stage of a recovery. |
| Divide a stage of small tasks at once, and move a task only if that beats its measured fetch time | The remainder of each share and each moved task cost one more request per source. |
| Prefer and load workers by measured speed | The machines differ up to twofold, and a stage ends with its slowest. |

A temporary switch turned the three off together, in alternating jobs on one cluster: 200 partitions, no stream. The JVMs kept getting
faster, and "on" ran first in each pair, so the order favors "off".

| | On | Off |
|---|---|---|
| Job | 43.2, 40.2, 39.5 s | 47.2, 44.4, 41.7 s |
| All stages after the scan | 22.0, 20.2, 18.2 s | 25.9, 22.5, 20.6 s |
| Deduplication, the only stage that prefetches without a fault | 2.3, 2.4, 1.8 s | 3.6, 3.0, 2.8 s |
| 15 small rounds | 4.9, 4.1, 3.7 s | 5.2, 4.2, 3.8 s |

The second change alone took the rounds at 2,000 partitions from 9.0 to 8.0 s, but the two large shuffles from 9.6 to 10.8 s, probably
because equal shares overload the slow workers. That led to the third. The third was not measured alone. With all three, the rounds took 8.1 and 9.4 s,
so **the small stages show no gain** beyond the noise; the two shuffles took 8.7 and 7.6 s.

A prefetch could have been an early attempt that blocks. That design was not built: blocked attempts are the evidence for broken paths,
count toward a job's share and must survive a failover. A hint needs none of this, and losing one costs only time.

## Small stages

A round at 2,000 partitions still takes 0.45 s for 0.08 s of tasks per worker. One worker's core was about half busy, with a flat profile:
36% of the samples in tasks, 20% in serving reads, 16% in the event loop, and the tunnel beside them. Confining the rounds to the 27 fastest
of 54 workers made them slower, 8.2 s against 6.7 s. A worker serves one read per partition however few workers there are, so confinement
removes only the cost per request. The minimum therefore stays at 64 workers. The next thing to try is one read for all of a worker's partitions.

The request cost in `WorkerLimit` is now the lowest recent fetch time per source of a stage with small answers, and an expensive stage
can be confined too. Confinement needs more than 64 workers, so **only the simulator has run it**.

## Hot windows

One task ranks and writes about a million rows per second, and the four extra stages of a split take 0.7 to 1.0 s, so the threshold fell from 4 to 2
million rows. A forced split of 750,000 rows into the 2,000 configured partitions then took 2.3 s, probably for its files, so the ranges now follow
the row count. Neither change is timed, because 300M scans do not reach the threshold for that window.

## Recovery

Losing 6 of 60 workers stalled the job for 12.8 s before the prefetch and 12.0 and 13.5 s with it, so **the prefetch shows no gain here**.
With 2,000 partitions on 60 workers a rerun reads only 2 MB; at 600 workers it reads 50 MB. The stall is serial: about 3 s until the silent
workers are suspect, 2.5 s for a tenth of the scan, which the store limits, 0.8 s for each of the two shuffles, and 4 s for the stage
that must fetch the `lane_days` broadcast and build its table again. Keeping that table until a checkpoint covers the stage is the next thing to try.

Earlier checkpoints lose on this store, which accepts about 8 MB/s per worker by the length of the delay below. Checkpointing every stage
took the job from 68.4 to 84.8 s: the copy of the scan's output delayed the next stage's own files, and that stage took 14.7 s instead of 5.4 s.
The copy of the window's output cost only about 1 s, but would end about when the loss comes. [recovery-latency.md](recovery-latency.md) continues from here.
