# The first job of a cluster

## Problem

The nightly job took 14.1 s on a new cluster and 8.7 s as the second job. [jvm-settings.md](jvm-settings.md) had left that gap to the JIT compiler.

**Method.** An 8-core virtual machine that ran nothing else, with 3 masters, 4 workers of 2 slots, the client, and 50M scans in Snappy Parquet.
The job is submitted as soon as `cluster start` returns, and variants alternate. The hosts were shared, and equal runs differ by up to 15%.
The first run after a pause pays up to 14 further CPU-seconds of system time. Other parts of the engine changed between the tables, so compare only within one.

| At 10b6628f, one run | First job | Second job | Difference |
|---|---|---|---|
| Submission, s | 0.80 | 0.19 | 0.6 |
| Workers, CPU-seconds | 67.5 | 51.1 | 16.4 |
| Of those, C2; C1 | 10.1; 5.8 | 4.7; 1.8 | 5.4; 4.0 |
| Of those, the rest: interpreted and profiling code, class loading, page faults | 51.6 | 44.6 | 7.0 |
| Masters, CPU-seconds | 8.9 | 3.7 | 5.2 |
| Of those, C1 | 4.7 | 0.7 | 4.0 |

`-Xlog:aot` and the compilation log showed that workers had never used the method profiles of their AOT cache:
`--add-modules=jdk.incubator.vector` turns them off, together with class linking.

## Design

1. **The vector module is loaded on demand** (`VectorModule`), so the cache links classes and has profiles. This calls one internal method of the JDK. If that
   fails, the scalar loops run.
2. **A worker compiles from those profiles at its start** (`TrainedClasses`). With `AOTCompileEagerly` and `SkipTier2IfPossible`, HotSpot gives a method to C2 once the
   classes that it depends on are initialized, so a background thread initializes those of the training run. No warm-up job runs.
3. **The training run covers the common operators** with each kind of key, on tables of sensor readings. The operators that remained uncompiled in the nightly job
   informed that choice, but no benchmark's SQL or data is in it. It takes about 45 s instead of 30 s on 8 cores.
4. **The vector loops warm up while the worker is idle**, or after 40 CPU-seconds.
5. **A master with a cache uses the interpreter's default notification interval.**

| Seconds: median and range of four runs | `cluster start` | First job | Second job |
|---|---|---|---|
| Before | 2.9 (2.8 to 3.4) | 12.3 (12.1 to 13.7) | 7.8 (7.3 to 8.0) |
| All but the eager compilation of item 2 | 2.8 (2.6 to 2.8) | 11.3 (10.3 to 11.5) | 7.3 (6.9 to 7.5) |
| **All (chosen)** | 3.4 (3.1 to 3.4) | 9.7 (9.1 to 10.1) | 7.1 (6.8 to 7.4) |
| All, with 5 s between the start and the job | 3.6 (3.2 to 4.1) | 9.4 (8.7 to 11.0) | 6.8 (6.5 to 7.7) |

Of the 2.6 s gained, 0.5 s moved into the start. Item 1 alone took 11.9 and 12.5 s against 14.1 and 11.6 s.

## Costs

- A worker uses about 4 CPU-seconds and 12 MB after its start even if no job comes. Where cores are scarce, the compilation is moved and not saved.
- On one core, a worker registered after 1.9, 1.9 and 1.6 s, against 1.6, 1.5 and 1.0 s without eager compilation.
- Profiles of another workload may cost warm jobs a little. TPC-H at scale 5 had geometric means of 227, 250 and 234 ms with them, and 210, 232 and 240 ms without.
- The larger training run also applies to small workers. Those of 176 MB peaked at 177 to 182 MiB, against 174 to 177 MiB at 10b6628f; other changes lie in between.
- The options are experimental, so they apply to JDK 25 only.

## Failures and wrong guesses

- **Eagerly compiled code was 25% slower for the rest of the process's life** (task time of the second job: 56 and 51 s against 44 and 42 s). The guess was that C2 does not inline
  methods that never ran, but `MaxTrivialSize=40` removed those refusals and not the loss. A profile showed `VarHandle` accesses as real calls: their access modes were not yet linked, and C2
  sets no trap for that. `LittleEndian` now links them in its static initializer. Any other handle in hot code needs the same.
- **HotSpot scans its whole compile queue for each method.** That was 41% of a follower's C1 time, and once 11 CPU-seconds of a worker that
  initialized all classes without pauses. Hence the pauses in `TrainedClasses`. They first watched the compilers' timer, which excludes that scan; on 4 overloaded cores, C1 then took
  1.3 to 9.6 CPU-seconds of the first job, and 1.0 to 1.6 with the code cache as the signal. Item 5 has the same cause: the first 103 TPC-DS plans of a new master took 45 to 50 ms each
  with it and 81 to 99 ms without, but the third 103 took 23 to 25 ms against 20 to 21 ms (4 shared cores).
- **The vector warm-up cost a first job about 5 CPU-seconds** and gained nothing in the second (two pairs without caches, with vectors on and off). Item 4 was not timed alone.

| Not adopted | Result |
|---|---|
| C1 only on masters | 2 CPU-seconds and 0.1 s of submission less. A large cluster's leader would lose C2 and the AES intrinsics for good. |
| No profiles on masters | The cluster starts 0.5 s sooner; the second submission takes 290 to 370 ms against 160 to 210 ms. |
| `AlwaysPreTouch` | The second job takes 6.8 s against 7.3 s, because two thirds of its collector's time are page faults. The first is unchanged, the start takes 0.2 s longer, and each idle worker holds its whole heap. |
| G1 on workers | The second job takes 7.05 s against 7.3 s, and the first 13.7 s against 9.8 s. |
| `AlwaysTenure` | The collector takes 7 to 8 CPU-seconds per job against 3 to 4. |
| A young generation of 1,000 MB; a smaller initial heap; a second C2 thread; less inlining in C1; fewer loop optimizations | Within the noise |
| A training job with 300 partitions | C2 takes 17 to 18 CPU-seconds of the first job against 12 to 15 (two runs that did not alternate). |
| No on-stack replacement | C2 takes 9 CPU-seconds against 15, but tasks take that much longer (one run). |
| picocli rewritten to a class file version that the cache can hold | The client takes 307 ms against 358 ms, and 278 ms at best with either. |

## What remains

Each worker needs about 6 CPU-seconds of compilation, and JDK 25's cache holds no compiled code. Only the part that fits between a worker's start and its first task is hidden.
Planning is flat: a warm TPC-DS submission takes about 23 ms on 4 shared cores, of which binding and translation are a third, and the listing and footers a fifth. The later steps
of its plan take 4 ms of CPU time in all.
