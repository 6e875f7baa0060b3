# 600 workers on one machine

## The problem

The night run at 100M scans with 2,000 partitions did not finish on 600 workers of 176 MB on 32 cores. It was stopped at 39%,
with 857 `SUSPECT` transitions; see [jvm-settings.md](jvm-settings.md).

**Method.** Smaller clusters of about the same density, with per-thread CPU times from `/proc` and async-profiler. Other work loaded
the machine, which inflates CPU times by up to 2x. Variants in one table ran at the same time. All figures are single runs.

## Where the CPU time went

100 workers on 4 cores took 349 s for 20M scans and 400 partitions. At 1,047 CPU-seconds, shortly before the end:

| Threads | CPU-seconds |
|---|---|
| Tasks | 217 |
| C1 compiler | 184 |
| Shuffle connections | 180 |
| Control connection and heartbeats | 122 |
| Event loop | 121 |
| Start-up | 83 |
| Garbage collector | 55 |

The job's rows are a fifth of it. The rest is paid once per process or per pair of processes, in code that is interpreted or not
in the processor's cache. I had suspected TLS and idle threads; the cluster uses no TLS, and a worker has about 20 threads.

## Fixed costs per process

Small workers have no C2, so the Vector API is useless to them, but loading its module disabled class linking in the AOT cache.
Binding zstd's native functions alone took 17% of the samples during the scan. They now have their own cache.

| 19 workers, 5M scans | Workers' CPU-seconds |
|---|---|
| The shared cache | 169 |
| Their own cache | 140 |
| The same, without replaying its method profiles | 152 |

| With that cache | CPU-seconds | Of these, C1 |
|---|---|---|
| Whole heap from the start, `MetaspaceSize=64m` | 134 | 31 |
| And `CompileThresholdScaling=4` | 142 | 23 |
| And `C1MaxInlineSize=12` | 141 | 26 |
| And `CompileThresholdScaling=0.3` | 124 | 37 |

The wrong guess was to compile less, because the compiler was the second largest item. Interpreting costs more. The setting is
0.2, which was not compared with 0.3. The heap and metaspace options were within the noise (130 without them).

## False suspicions

A full collection of 20 MB of live objects takes 180 to 260 ms. With 19 to 25 busy workers per core that is 4 to 6 s without a
heartbeat, and the suspect timeout is 3 s. The launcher knows the density, so it sets the timeout to 0.5 s per worker and core.
With this and the JVM options, the 100 workers took 181 s instead of 349 s, part of which is a quieter machine. 75 workers then had no
false suspicion in two jobs, against 106 in the first run.

The longer timeout exposed a second fault at 600 workers. Readers called a source silent after a fixed 5 s, so a long
collection looked like a broken path between two `ALIVE` workers. Healthy workers were excluded, and their outputs copied. The
leader now sends its timeout to the workers, which wait 2 s longer than that.

## Fixed costs per pair

At 600 workers, shuffle connections and the event loop took 60% of all CPU time: 9,500 of 15,700 CPU-seconds, until late in the second job.

| Finding | Change |
|---|---|
| A timer walked all 600 peers ten times a second: 7% of the samples | It walks only the peers that have been asked. |
| A record's generated `hashCode` and `equals`, without C2: 2.7% | Written out |
| Workers of a confined stage run 20 tasks, but grouping looked at the cluster's mean of 3.3, so blocks had one row | It counts the worker's own tasks. Such a stage's output is 20 MiB. |

Only the last change was in the 600-worker run; the first two, and the longer wait for a silent source, were not measured. What remains is the number of requests. A stage of 2,000 tasks should take one request per pair. But the 200
tasks that do not divide evenly are assigned later, and every task that is moved to an idle worker, or gets a backup, starts 600 new
requests. The next thing to try is to assign the remainder at once, and to move a task only when its wait exceeds the measured
time of a fetch. The rounds per stage were not counted.

The leader also lost its quorum once, for 1.4 s, outside the fault schedule. The cause was not found; the masters' links pass through
proxies in the benchmark's own busy process.

## 50,000 maps

`benchmarks/many-maps` needed no change to the shuffle or the scheduler, only an option that keeps the planner from combining
small files. A map takes 1.06 ms. No part dominates the second job's profile: C2 26%, reading Parquet 16%, the event loop 10%,
merging partitions 5%, appending to packs 4%. I had expected the 100 million map indexes in the answers to matter; they are not prominent.

## A second run

At 688ddae, with a warm-up job and, after it, an almost idle machine: 317.8 s cold, then 118.7 s without faults and 169.2 s with them. The first run's 369.9 s cold
and 299.8 s with faults had shared the machine with other clusters, and its second job was still compiling. No task was recomputed without faults, against 7.5
task-seconds before. Stream lag p99 was 4.5 and 28 s, against 53 and 29 s; the 28 s were not traced.

## 600 workers on 60 one-core machines: a collapse that is not explained

At 0f3a103, each machine ran ten workers of 300 MB, without start-up caches and with the default suspect timeout of 3 s. The job had 60M scans and 2,000 partitions, and
ran cold beside the stream. **It did not finish.** The scan took 49 s. The first shuffle then completed 19 of its 2,000 tasks in 217 s, and the run was stopped, so there are no figures
with faults. The same machines had completed the night run with four workers each.

- The machines had no idle time. The leader logged 1,144 false suspicions in 100 s, and later excluded workers as unreachable.
- The submission of the batch took 47 s, while small jobs were served in 0.1 s. The cause was not found.

These are the timers that add work to a slow cluster, found by reading the code. Which of them caused the collapse is not known.

| Mechanism | State |
|---|---|
| Each suspicion changes the list of sources. A task assigned afterwards used new proxies, which fetched 25 times its input with 600 requests. | Fixed: such tasks fetch directly. |
| Proxies timed out after a fixed 3 and 5 s, and their readers then asked all sources. | They now wait for one and two peer timeouts, which follow the suspect timeout. |
| A source that is silent for 1 s leaves the window of 32 transfers, so a slow reader keeps adding requests. | Unchanged |
| A connection that is silent for 15 s is replaced, which discards its reads and repeats the handshake. | Unchanged. With the previous row it could prevent all progress, so it is the next thing to test. |
| A suspect worker's tasks and outputs get backups, and the leader moves an attempt that is blocked for 26 s. | Unchanged |

An attempt to reproduce it ran three small shuffles on 64 cold workers that shared one core, for 100 s each and once per row.

| Version | Finished tasks, of 624 | False suspicions |
|---|---|---|
| f316c2a | 433 | 65 |
| 0f3a103 | 95 | 165 |
| With the two changes to proxies | 87 | 188 |
| Also without the early suspicion of correlated silences under overload; not kept | 30 | 72 |

So **such a cluster is slower than at f316c2a, and neither change helps it**. But this is probably another problem than the collapse. The scan alone took about 70 s, and in a
further run the shuffle's I/O threads had used 4 of the first 90 CPU-seconds, against 23 for the compiler, 23 for tasks and 20 for the control connections. The early suspicion
explains the additional false suspicions, but not the time.
