# JVM settings of the nodes

## Problem

A cold cluster of 8 workers with 2 slots spent 97 to 160 CPU-seconds on `nightly.sql` at 5M scans. One warm worker needs
about 7. Per-thread CPU times (`/proc/PID/task/*/stat`) of one cold run: compiler threads 64 s, task threads 52 s,
everything else 26 s. Every worker process loads and compiles the same code.

**Method.** Temurin 25.0.3 on 32 virtual cores that were shared with other work (load average 34 to 60), so wall times are
noisy and CPU times are inflated. Where variants ran *at the same time*, they saw the same load. All figures are single
runs unless a row lists several.

## AOT cache

[cold-start.md](cold-start.md) continues this section, and replaces its treatment of the vector module.

3 masters and 8 workers on 16 cores, 5M scans, first job of a new cluster, alternating. The cache in this table was trained on
the same job, so it is an upper bound.

| Seconds | No cache | Cache |
|---|---|---|
| `cluster start` | 5.8, 5.0, 3.9 | 4.7, 2.9, 2.9 |
| First job, including the client | 14.7, 11.3, 8.6 | 9.7, 7.1, 6.8 |
| CPU of the masters | 43, 36, 28 | 26, 19, 20 |
| CPU of the workers | 160, 123, 97 | 112, 76, 75 |

The shipped cache is trained on an unrelated script (`training-read.sql`), so that no benchmark is a special case. With it, at
100M scans: start 5.0 s against 6.4 s, first job 25.0 s against 28.0 s, task CPU 165 s against 191 s. One earlier pair at 5M
scans showed no gain in wall time (17.5 s with the cache, 14.7 s without; worker CPU 131 s against 142 s).

- `--add-modules jdk.incubator.vector` turns off the cache's class linking ("archivedBootLayer not available"). Masters
  therefore run without the module. Workers keep it; see the next table.
- The training run takes about 30 s on the loaded machine. It runs after a build, not at the first `cluster start`, so it is
  never part of a job's time.
- The client gains least: `sql -c "SELECT 1"` takes 1.3 to 1.6 s without a cache and 0.8 to 1.0 s with it. picocli's classes
  are not archived. A classic CDS archive with class linking was no better (0.8 to 0.9 s). Not loading the trust
  store for `http` URLs and waiting for the HTTP client's selector thread, together, took off about 0.2 s.

## The time of `run` outside the job

`run` takes 0.8 s (warm cluster) to 1.7 s (cold) longer than the nightly job. These figures come from class initialization logs and a
wall-clock profile of the leader, with 3 masters, 2 workers and the client on 4 shared cores, at 20M scans.

| Phase | Milliseconds |
|---|---|
| The client, until it sends the submission | 350: JVM 95, picocli 195, JSON and HTTP 60 |
| Submission, later jobs | 300 to 480: parsing, binding and schema inference 60%, optimization and split listing 15%, sink verification 7%, the log 5% |
| Submission, first job | 690 one second after `cluster start`, about 150 of them on the worker that verifies the sinks; 1,000 to 1,900 without that pause |
| From the job's end to the client's exit | 70 to 210, about 25 of them after the last output |

The caches cover this code: the first job made the leader load about 100 classes from outside its cache, and the client loads 173 of
picocli and one of Keelson. The planner's profile is flat. None of the following was adopted.

| Client variant, `run` of `SELECT 1`, medians of 20 alternating runs | Wall time, ms | CPU time, ms |
|---|---|---|
| Unchanged | 466 | 1,071 |
| Separate JSON and HTTP warm-up threads; picocli without its Groovy lookup and its `java.time` and `java.sql` converters | 459 | 1,067 |
| The same with `-AOTReplayTraining` | 478 | 1,037 |
| The same with `ArchiveRelocationMode=0` | 480 | 1,100 |
| The same with `CICompilerCount=1` | 438 | 975 |
| The same with `CompileThresholdScaling=5` | 472 | 968 |
| The same with `+UseTransparentHugePages` | 505 | 1,166 |

The fastest runs of all variants were between 385 and 412 ms. Repeating `PlannerWarmup` 40 times instead of 3 raised the first submission
from 1.0 to 1.8 s to 2.8 to 4.0 s (four alternating pairs), probably because the three masters' warm-ups still occupied the 4 cores.

## Compiler options

A compilation log of one cold worker had 871 C2 compilations with no dominant method (the largest took 4%); 31% of the time
went to on-stack replacement, and 23% to JDK classes under `jdk.incubator` and `jdk.internal`. A kernel loops over 4,096 rows,
so it reaches the back-edge threshold long before the invocation threshold, and is compiled once per loop and again on entry.

One worker with 2 slots, 5M scans, CPU-seconds of compiler threads + task threads. Each series ran at the same time.

| Series 1 | First job | Third job |
|---|---|---|
| Defaults | 9.6 + 12.8 | 1.8 + 6.0 |
| Late OSR (`Tier4BackEdgeThreshold=1500000`, `Tier4MinInvocationThreshold=20`, `Tier3MinInvocationThreshold=2`) | 8.8 + 9.5 | 1.6 + 6.2 |
| Less inlining (`FreqInlineSize=120`, `InlineSmallCode=1000`) | 8.6 + 10.4 | 1.0 + 5.4 |
| Less loop optimization (`LoopMaxUnroll=4`, `LoopOptsCount=8`, no partial peeling) | 8.9 + 11.7 | 1.6 + 6.2 |
| Six compiler threads | 16.9 + 9.1 | 1.5 + 5.4 |
| C1 only | 1.4 + 12.7 | 0.1 + 12.0 |
| No transparent huge pages | 9.5 + 12.3 | 1.0 + 6.3 |

| Series 2 | First job | Third job |
|---|---|---|
| Defaults | 8.7 + 10.0 | 1.2 + 6.3 |
| Less inlining | 7.1 + 8.7 | 0.9 + 5.8 |
| **Late OSR and less inlining (chosen)** | 6.2 + 7.4 | 0.9 + 6.3 |
| No Vector API, so the cache links classes | 6.2 + 7.3 | 0.8 + 6.9 |
| The same, without the cache's method profiles | 7.3 + 8.2 | 1.3 + 6.8 |
| No Vector API, late OSR and less inlining | 5.1 + 6.6 | 0.7 + 7.3 |

The chosen options cut a first job's CPU by 27% and cost a warm job nothing. Dropping the Vector API wins the first job and
loses 10 to 15% afterwards; clusters are long-lived, so it stays. C1 alone halves the warm speed.

Wrong guesses: more compiler threads only compile more methods (+7 s for -4 s); a 64 MiB young generation, meant to stay in
the cache, raised the collector's CPU from 5.5 s to 19 s; huge pages made no measurable difference at this size.

What is left: at 100M scans the compilers of 8 workers still use 94 CPU-seconds in the first job and 25 in the second. JDK 25's
cache holds no compiled code. One worker per machine pays this once.

### Later optimization of methods that run once per batch

In a cold job, C2 made about 1,100 compilations per worker, and the operators' loops were a minority. `Tier4InvocationThreshold=60000` and
`Tier4CompileThreshold=200000` are 12 and 13 times the defaults; a loop over 4,096 rows still qualifies after 50 calls. Two workers, 25M scans,
on the shared machine, all variants at the same time. CPU-seconds of task threads + C2:

| Variant | First job | Second job | Third job |
|---|---|---|---|
| Before | 31.3 + 13.6 | 22.1 + 4.0 | 22.2 + 2.3 |
| **The two thresholds (chosen)** | 32.9 + 7.4 | 24.6 + 1.3 | 23.1 + 1.1 |
| `MaxInlineLevel=7` | 31.6 + 13.1 | 22.2 + 4.0 | 22.4 + 2.2 |

Two other pairs, with the thresholds, that inlining limit and `LoopOptsCount=10`, agreed: a first job's total fell from 47.8 to 43.8 and from 43.7 to 39.9.
On the idle machine at 100M scans, one cold run of that combination took 15.9 s against 17.3 s.

Two more options gained nothing that one run on the idle machine could show. `UseFastStosb` made filling a new 32 KB array 30% faster on Zen 5, and the
cold job took 18.6 s. `NewRatio=1` with `MaxTenuringThreshold=1` took 17.3 s.

## Collector

100M scans, 8 workers with 2 slots. The two clusters of each pair ran at the same time on the same 24 cores.

| `--memory`, job | Collector | Wall time, s | Task CPU, s | Collector CPU, s | Peak resident size, MiB |
|---|---|---|---|---|---|
| 2g, second job | Parallel | 19.8 | 131 | 7.2 | 1,513 |
| | G1 | 19.0 | 129 | 3.3 | 1,863 |
| 512m, first job | Parallel | 48.7 | 217 | 69 | 440 |
| | G1 | 47.7 | 231 | 69 | 452 |

A tie. Runs one after the other had suggested that G1 is 14% faster (14.4 s against 16.8 s), which was the machine's load.
Parallel stays, for its smaller resident size. With 512m either collector uses a sixth of the CPU; that was not investigated.

## Making `--memory` bound the process

The heap is 95% of what remains after direct buffers (1/16, at least 16 MiB) and a fixed allowance for the runtime: 160 MiB,
or 86 MiB below `--memory 320m`, where C2 is off. `MALLOC_ARENA_MAX=2` keeps glibc from holding free memory. The bound is a
budget that the measurements below confirm, not a limit that the kernel enforces.

| `--memory` | Job | Peak resident size of a worker |
|---|---|---|
| 2g | 100M scans, 8 workers | 1,503 MiB |
| 512m | 100M scans, 8 workers | 446 MiB |
| 176m | 5M scans, 6 workers (allowance of 80 MiB, since raised) | 169 MiB |
| 176m | 5M scans, 600 workers | 158 MiB |

### Returning the reserve that small workers do not use

After [a soak test](bugs/tests/K16-soak-test-fails.md) exceeded 1g, the allowance became 47% of `--memory`. That figure came from a worker with C2, but also applied to those without.
A worker of 500m lost a quarter of its heap, and refused a Parquet page of 61 MB (volume-2). One of 200m could not copy 20 string columns (scheduling-4).

With native memory tracking, a worker of 230m that had used S3 and PostgreSQL had 133 MiB outside its heap: 55 for the AOT cache, 17 for compiled code, 20 for class metadata and 14 for
the JVM's library. So the allowance of a worker without C2 is now 128 to 144 MiB. Below 272m, **nothing can be returned**: the larger heaps of 272d3c3b exceeded `--memory`.

| `--memory` | Heap at 272d3c3b; 6661d097; now, MiB | Peak in memory-intensive queries | Peak with S3, PostgreSQL and a pre-touched heap |
|---|---|---|---|
| 230m | 121; 81; 81 | Not run | 214 MiB, not pre-touched |
| 320m | 142; 142; 163 | 277 MiB | 299 MiB |
| 500m | 293; 222; 308 | 423 MiB | 444 MiB |

The smallest workers therefore have to use less. A page is now reserved before it is allocated, so its limit could rise from a quarter to half of the heap.
For the copy, limiting the writer's row group to a sixteenth of the heap was not enough, as its dictionaries and unfinished pages took about 16 MB. They now share that limit too.
At 2g, this changes only files of about 100 columns or more.

The heap is no longer monotonic in `--memory`: 512m has 80 MiB less than 500m, because it pays for C2.

## 600 workers on one machine

- An idle 176m worker had 69 MiB of private memory, because the JVM maps the AOT cache at a random address and rewrites its
  pointers. `ArchiveRelocationMode=0` shares those pages: 44 MiB. It gives up address randomization of class metadata, so
  only small workers use it.
- 600 workers start in 40 s, 32 at a time, each with 17 threads and 132 descriptors (mostly jars).
- In the first job the load average reached 205 and the leader lost its quorum twice. Workers now run at nice 15 when they
  outnumber the cores. `nice` alone would do nothing: each node has its own session, and Linux schedules sessions as groups,
  so the launcher also sets the group's value in `/proc/self/autogroup`.

The night run at 100M scans with 2,000 partitions **did not complete** there. It was stopped 232 s into the failure-free batch,
at 39% of its progress, because other work on the machine left 13 GB free. Up to then no worker had crashed, three sampled
workers had peaked at 153 to 158 MiB, and the host held 720,000 sockets. With 19 busy workers per core (load average 1,800),
timeouts treat starvation as failure: 857 `SUSPECT` transitions, backup attempts for 594 of 600 scan tasks, two healthy workers
excluded for failed fetches, three failures of the stream job's connections, and one election despite the masters' priority. In one
worker, the event loop had used 2.0 CPU-seconds, the data connections 2.7, the compiler 1.6 and the live task threads 1.5.

[packed-cluster.md](packed-cluster.md) continues from here.
