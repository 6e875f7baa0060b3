# Stream checkpoints, lag and recovery

## Problem

An event must be visible within one checkpoint interval, and the committed view must advance within seconds of the loss of a worker or
the leader. Flink's lag is 1.07 to 1.13 intervals, and by default it restarts a job when its leader changes.

Unless stated, figures are from `benchmarks/stream-run`: Kafka with 16 lz4 partitions to PostgreSQL, 8,000 groups, 1 s checkpoints, workers
with two slots pinned to 4 cores and everything else to 4 others. The machine was shared, with a load average of 20 to 70.

## A checkpoint is never abandoned

Flink aborts a slow checkpoint and tries the next. Here an execution finishes checkpoint n or ends, and n + 1 starts only when n is in the
log. A task's latest snapshot is then all that a leader can be missing, so workers keep it and send it with their registration, and a new
leader adopts the running tasks. Restarting instead would have been simpler, but costs a restore that grows with the state. It was not built.

The simulation's default 100 seeds passed, but 3,000 found 10 hangs: a worker that had missed its deployment registered with the new leader
before the others did, and the adopted execution waited for it forever. Such an execution is now restarted; 5,000 seeds pass.

## When barriers start

Lag is at most the barrier period plus the next checkpoint's duration, which was about 110 ms here. At 300,000 events/s, 25 s per cell:

| Period, with d the longest of 30 recent durations | Lag p50, s | Lag p99, s |
|---|---|---|
| 0.9 intervals - 1.5 d | 0.46; 0.41 | **1.02**; 0.74 |
| The same with 2 d, and at most 0.6 intervals | 0.34; 0.42 | 0.74; 0.72 |

History does not predict the first slow commit, so the second rule keeps a fixed reserve. It costs up to a quarter more checkpoints.

A 200 ms interval is missed: p99 was 0.44 and 0.29 s, at 223,000 and 277,000 events/s. One checkpoint takes about 115 ms from the barrier
to the commit, and lag is at least twice that. The parts of those 115 ms were not measured.

Beside a batch on one-core machines with S3, at a 2 s interval, p99 was 2.06 s on 20 machines and 2.9 to 3.0 s on 60, where the scan
saturated the store. Two changes followed: batch threads of a one-slot worker with stream tasks run at nice 10, and a small state file whose
upload takes over 150 ms goes into the log entry. Their separate effects were not measured.

## Lag beside a batch

With those changes p99 was still 3.3 to 10 s on 600 and 1,000 machines, and the log did not say why. The leader now logs the phases of each
slow checkpoint. On 300 machines with an overloaded store, every slow one had waited for an upload, for 1.3 to 39 s: each checkpoint included
all runs whose uploads were pending, so the third or fourth exceeded the limit.

| Change | Evidence |
|---|---|
| Pending runs are merged before they are included | A test takes 150 checkpoints while uploads are stuck. The first version merged each group of consecutive pending runs, which uploads that finish out of order multiply, and merged from scratch, which ends after 40 s. Both were found by reading. |
| The coordinator has its own thread | Not measured by itself; no logged checkpoint has blamed the leader loop. |
| The period is 0.9 intervals - 3 d, at most 0.5, where d is a peak that halves each minute | Not measured by itself. A window of 30 samples forgot a shuffle's slow checkpoint before the next shuffle. |
| The scheduler keeps batch tasks off stream workers | By itself, on 60 machines: p99 from 2.6 to 1.39 s, one run |

With the first three, beside the 100M batch on 12 cores of a shared machine, p99 was 1.54 s at a 2 s interval, in one run. With all four, on 600
machines, it was 1.09 s, also in one run.

## A 200 ms interval

On an idle machine the goal is met. On a loaded one p99 was 0.224 s, and a typical checkpoint was: period 53 ms, trigger 4, alignment 3,
snapshot 5, upload 6, transit 3, log append 9, publish 40. The slow ones had 70 to 155 ms in publish, because they queued behind their
predecessor in PostgreSQL. A barrier is now delayed until its checkpoint would find the sinks free.

| p99, s, three alternating runs on the idle machine | Before | After |
|---|---|---|
| 300,000 events/s, 25 s | 0.129; 0.134; 0.134 | 0.147; 0.149; 0.151 |

That comparison shows no gain, and is not even: other benchmarks were running beside the later commit only.

## Faults

Three workers, a target of 300,000 events/s; the loaded producer reached 232,000 to 358,000 per interval. The figure is the greatest lag
of any append in the 22 to 25 s after the fault, which bounds how long the view stood still. The totals were correct. Flink's figures are
those recorded with its runner on a similar machine, and were not repeated.

| Fault | Greatest lag, s, four runs | Flink: the view advances after, s |
|---|---|---|
| A worker with tasks is killed | 0.98; 0.68; 0.67; 0.73 | 19 to 25; 4.7 tuned |
| The leader is killed | 1.47; 1.80; 1.98; 1.50 | |
| A worker with tasks pauses for 20 s | 4.77; 5.39; 5.51; 6.38 | 20 |

A pause costs the time until the worker is `SUSPECT`, plus a delay that starts at 0.5 s and doubles; the last three pauses were in one job.
With the deduplicated view, a kill cost 0.96 s and, in the next interval, 3.64 s; the state was 449 and 841 MiB at the end of those intervals.
A new worker then downloaded its part first; `stream-state.md` has the change.
The benchmark first reported the lag of the appends in the 50 ms after a fault, and printed 0 whenever the producer had none there.

## Throughput beside Flink 2.2.1

Both engines read the same topic on the same cores, in alternating order; every run's totals were verified. Flink ran its tuned settings,
twice per fresh cluster, and Keelson four times on one cluster, timed from the submission. Thousands of events per worker CPU-second:

| View, events | Engine | Cold | Warm | Keelson's warm median over this one |
|---|---|---|---|---|
| Totals, 30M | Keelson | 690 | 1,591; 1,893; 1,958 | |
| | Flink SQL | 173; 180; 194 | 234; 230 | 8.2 |
| | Flink DataStream | 331; 301; 312 | 521; 484; 468 | 3.9 |
| Deduplicated, 15M | Keelson | 300 | 728; 729; 806 | |
| | Flink SQL | 64; 67; 70 | 84; 78 | 9.0 |
| | Flink DataStream | 114; 138; 128 | 181; 179; 197 | 4.0 |

One warm SQL run of each view is missing, because a 300 s limit on the invocation ended it while the load average was in the hundreds.
Keelson's warm runs had more warm-up than Flink's. Cold against cold, its one run is 3.8 and 4.5 times SQL, so the deduplicated view misses
its target of 6 when cold. Compilation is the likely reason: it was still 14% of a third run's CPU time, and these runs had no AOT cache.

The totals view ran at 772, 1,153 and 1,305 before the connector fetched record batches without `KafkaConsumer`.

The same comparison on an idle machine, with the AOT cache and a fresh cluster per run, at commit 665a7a3:

| View | Engine | Cold | Second job |
|---|---|---|---|
| Totals | Keelson | 1,153; 1,377; 1,422 | 1,926; 2,082; 2,322 |
| | Flink SQL | 321; 297; 309 | 425; 422; 376 |
| | Flink DataStream | 659; 524; 564 | 1,042; 844; 879 |
| Deduplicated | Keelson | 595; 612; 649 | 813; 993; 997 |
| | Flink SQL | 106; 104; 104 | 132; 117; 120 |
| | Flink DataStream | 243; 228; 204 | 358; 281; 297 |

Before Kafka batches were decompressed into a reused buffer, the deduplicated view ran at 429, 604 and 584 cold, and 805, 974 and 914 warm;
the gain is within the noise. The cold profile: compilers 26%, source 26%, state files 14%, `DISTINCT` 9%, collector 7%, class loading 4%.

Adding a stream job to the AOT cache's training did not help, and was dropped: 516, 539 and 406 without it, and 527, 435 and 451 with it,
alternating on 4 cores of a loaded machine. The cache holds no compiled code, and the training has no Kafka. The next idea is to keep the memory
table's pages outside the heap, since the collector takes 7 to 12%.

## An unreachable broker looked idle

A reader's backlog came from each partition's last response, so it stayed 0 through an outage. The horizon then passed that partition, and
its events were late when the broker returned. The backlog is now unknown after 1 s without a response. A watermark delay below about
2 s can still be passed in that second.
