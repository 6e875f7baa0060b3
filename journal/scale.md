# Scale: the bottleneck at 20, 60, 600 and 1,000 workers

The machines and the resulting figures are in `first-release-figures.md`. Every time here is a single run.

## The store

Distributed MinIO on eight nodes had exactly one winner on each of 200 keys, with four writers spread over two of its nodes. A race of 16
writers over all eight nodes did not finish in 100 s, because the losers wait for a distributed lock. Sixteen one-core clients read
48 MB/s each through the distributed store and 62 MB/s from eight independent servers; the extra hop is cheap enough to keep one namespace.

## 20 workers: the lineage checkpoint

See `lineage-checkpoints.md`. The generator also failed at once, because S3 cannot publish a plain directory atomically; its tables are now
Delta there.

## 60 workers: the store

The scan took 35 of 85 s with the workers 80% idle. It also delayed the stream's checkpoint uploads: lag p99 was 2.6 to 3.0 s. Small state
now travels in the log when an upload is slow, but p99 at 600 workers was still 3.3 and 6.7 s, so that was not the only cause. The next suspect
is the stream task's one core and network during an all-to-all shuffle; the fix to try is to give stream workers no batch tasks.

One "run with faults" took no longer than the run without. A new field in the job status had broken the injectors' pattern, and the
benchmark printed its fault lines regardless. That run was discarded. In an earlier run the new leader isolated itself too.

## 600 workers

| Bottleneck | Evidence | Change | Result |
|---|---|---|---|
| The leader's own recovery policy | In the first shuffle of the cold job, one overloaded reader named hundreds of silent sources. A second complaint was enough to blame a source, so about 270 healthy workers were excluded and 8,088 task-seconds recomputed. The job took 313 s and succeeded. | A reader that misses over 10% of the workers is blamed itself; a source needs complaints from 4% of them; at most 10% are excluded; the timeout grows with the cluster. | 0.1 task-seconds recomputed in the next complete run |
| Requests in nearly empty stages | 27 stages of under 40 task-seconds each took about 1.9 s: two rounds of 600 requests per worker. | Run such a stage on the square root of (CPU time / request cost) workers, about 100. | The 14 overhead rounds: 24.9 s before, 8.9 s after. T: 247.5 s on about 599 workers, 226.1 s on 539. |
| The first shuffle | 44 to 57 s for 4 s of tasks and 3 s of bytes per worker. The second shuffle, of nearly the same size, took 20 s. | TCP keepalive after 15 s, on the guess that paths go cold during the 49 s scan. | **Not measured at 600.** |
| The hot customer | Three stages with one task of 7 to 10 s each | None | About 25 s remain |

The simulator had missed the first, because its network is either perfect or broken, and no scenario had a reader that reaches nobody. One
now does. The size of a cluster also brings faults of its own: one of the 600 machines lost its paths to about 90 others. The job continued, but
that shuffle took 77 s, because readers were excluded one by one, 26 s after blocking. That worker was then stopped by hand. `broken-paths.md` has the fix.

The two large shuffles remain the largest gap: 64 to 77 s against about 14 s for their tasks and bytes. Each worker opens 600 transfers at once, so
the next thing to try is a limit of about 32 in flight, in a staggered order. That is a guess from retransmission counters, not a diagnosis.

The loss of 60 workers stalled the job for 91 s, which is nearly all that the fault schedule added. No cut was checkpointed in time, so recovery
ran serially from the scan, whose tasks take 12 s on average. Smaller scan tasks, or splitting a rerun, would shorten it.

## 1,000 workers

Two workers per core, with keepalive and confinement, completed with and without faults. Only the 140 injected victims and one other worker
became suspect. The leader needed about one core. At a tenth of the data the job still took 114 to 127 s, so fixed costs per worker pair
dominate: a cluster of this size should run a small job on a part of its workers in every stage, not only in the cheap ones.

## 300 workers: the large shuffles were short of direct memory

A 600-worker cluster is too expensive to debug on, and paths go cold only above 256 machines. So the two large shuffles were reproduced on 300: a
cross join turns 75M shipments into 3 billion rows, and two windows shuffle them twice, 50 GB each time, with 1,000 partitions.

| Version | First shuffle | Second shuffle | Job, warm |
|---|---|---|---|
| 32 transfers in flight, frames of up to 512 KiB | 18.4 s | 39.3 s | 68.5 s |
| Partial frames on the heap, unsent frames bounded | about 10 s | about 9 s | about 32 s (sampled every 2 s) |
| The same with push | 12.6 s | 4.6 s | 33.2 s |

The guess of the previous section, too many transfers, had led to the first row, and it did not help. Workers were 85% idle, and a few were excluded as
unreachable in every run. A sender's socket was limited by the receive window for 99.8% of the time, which first looked like a kernel problem with
60,000-byte segments. But that receiver was excluded as a source too, so its I/O thread was stalled. Its log had the cause: `Cannot reserve 8388608
bytes of direct buffer memory`. Netty's adaptive allocator keeps a whole 8 MiB chunk for one partial frame, and the server had one frame per client with no
total. Each failed allocation runs a full collection, sleeps for half a second on the I/O thread and closes a connection, and heartbeats continue on their own
thread meanwhile. The larger frames that came with the window made it worse. The logs of the first 600-worker run were not searched for this message, so
that it was the cause there too is an inference. The window's own gain was not measured apart; it stays because it bounds the partial frames.

The lesson: the workers' logs should have been read before the retransmission counters.

## Recovery: retries competed with the recomputation

Found by reading the code, after the 91 s stall. A blocked reader asked every source again every 2 to 4 s, and the three or four blocked readers of a worker did
so at different times. At 600 workers and 1.7 ms per request that is most of every core. The leader announces recomputed maps anyway, so retries are now 8 ms per source apart
and a worker's readers retry together. Scans on 32 or more workers also have ten waves of tasks instead of three, so a rerun of the scan takes 3 s instead of 12.
With both, the loss of 30 of 300 workers stalled the job (600M scans) for 18 s: 12 s for the scan, on a store sized for 60 workers, and 6 s for six later stages.

The smaller tasks also shortened the scan's tail at 60 workers: 46.2 s before and 38.5 s after, with 200 and 1,024 partitions.

## Stream lag

With four of 60 workers left to the stream, p99 fell from 2.08 to 1.39 s; the coordinator got its own thread in the same build. At 300 workers on the same
store p99 was 39 s, and the new phase log showed that all of it was single uploads to the overloaded store.

## 600 and 1,000 workers again

| 600 workers, 6 billion scans | Before | After | Likely cause; the changes were not run apart |
|---|---|---|---|
| Scan | 49 s | 40 s | 6,000 tasks instead of 1,800; fewer and larger S3 requests |
| First and second shuffle | 44 to 57 s; 20 s | 11.6 s; 10.8 s | Direct memory; keepalive |
| Longest task after the scan | 7 to 10 s | 4.9 s | The hot key's tasks are interleaved |
| T | 247.5 s | 143.4 s | |
| Stall after losing 60 workers | 91 s | 28 s | Retries; smaller scan tasks |
| Stream lag p99 without faults | 6.7 s | 1.09 s | Reserved workers; small state never waits for storage |

No worker's log had an allocation failure. In the cold job one reader was excluded for a minute, for a path to one source.

The bottleneck has moved to the failover. The new leader served nothing for 6.8 s after its election, while it read about 15 plan steps from S3 on a cold JVM and
600 workers registered. That is all of the stream's worst lag and of the small jobs' p95. At 60 workers the same step is too short to notice, and the simulator
charges nothing for it. The stall after the loss is seven stages rerun one after the other, 3 to 5 s each; the checkpoint of the last of them had not finished uploading.

At 1,000 workers and 600M scans T fell from about 114 s to 78 s. Each all-to-all stage still takes 8 to 11 s for 1 s of tasks per worker, all of it requests.
Confining every stage by the square-root rule, not only those under 60 CPU-seconds, should remove about half of that. It was not tried, because a cost estimate
that is far too low would then confine an expensive stage.

The night run at 60 workers, at f69c034, had followers that keep the plans parsed. The new leader read its jobs in 138 ms, and the whole fault schedule added 7.7 s.
Cold it took 112.3 s, 4.5 times less than Spark's 505.7 s on an earlier set of the same machines. What separates it from 5x: the scan takes 40 s against 31 s for the store's
bandwidth, the first shuffle 13 s on cold JVMs against 7 s, and the scan of `shipments` (4 s) waits for an adaptive choice although the store is idle before it.

`run-on-hosts` was run once, with ten network namespaces and an SSH server in each. It passed, but a fault injector whose moment never came kept polling; `stop-host` now ends it.
