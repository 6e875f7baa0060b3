# The nightly job in a fifth of its input's memory

## Problem

Eight workers of 230 MB took 42 to 44 s for 100M scans, against 16.5 s with 2 GB each. The target is twice the time. The guess was
that the missing optimizing compiler explained most of it.

## Profile

Of 230 MB, the JVM needs 86 to 108 outside its heap, and about 20 of the heap hold classes, strings and buffer pools. That leaves
about 16 MB per task. The CPU-seconds of all workers for a cold job, on the idle machine, after the changes below:

| Threads | 2 GB | 230 MB |
|---|---|---|
| Tasks | 136 | 253 |
| Collector | 6 | 138 |
| Compilers | 63 | 83 |
| Shuffle connections and event loop | 7 | 44 |

The guess was wrong: the largest gap is the collector. It is serial and stops both slots, so its 17 s per worker are 17 s of the job's 41.
A worker allocates about 40 GB through an eden of 18 MB. A task's buffers outlive dozens of young collections, and a full collection costs
30 ms for the 165,000 objects and 6,300 classes that are always live, whatever the data.

Tasks take longer because the table of `lane_days` (54 MB) cannot be broadcast, which adds two shuffles of all scans, and because the
deduplication and the window spill (3.2 GB). Spill files themselves are 7.5% of the samples.

## Options

Single runs on the shared machine, at load averages of 50 to 300; variants in one table ran at the same time. Collection counts are the reliable figures.

| One worker, 5M scans, heap of 110 MB | Young | Full | Collector CPU-seconds |
|---|---|---|---|
| Default generations | 457 | 89 | 6.4 |
| **Half young, in three equal spaces (chosen)** | 895 | 24 | 4.2 |
| 60% young | 752 | 45 | 4.4 |
| 67% young | 674 | 68 | 5.4 |
| 16 MB young | 1,157 | 81 | 7.1 |

| Two workers, 25M scans | Young | Full | Collector | Tasks |
|---|---|---|---|---|
| The chosen settings | 2,182 | 105 | 23.2 | 54.5 |
| Fetched input on disk instead of in the heap | 2,080 | 82 | 19.8 | 53.7 |
| That, and half the task memory | 2,704 | 50 | 19.1 | 71.0 |
| Fetched input on disk, and a third young | 2,902 | 132 | 30.1 | 55.2 |

Fetching to disk moved half of its gain to the connection threads, and was not adopted.

| Change | Result |
|---|---|
| C2 from 208 MB | Task CPU fell from 109 to 67 s at 25M scans, and the compilers rose from 5 to 31 s. It takes 21 MB from the heap: with an unchanged heap the process peaked at 251 MiB. |
| The parallel collector | 57 collector seconds against 40 |
| G1 | 45 collector seconds against 33 for the serial collector with 63% young |
| At most one partition per 128 rows that a writer holds | 376 instead of 1,460 or more tasks in the first shuffle, and readers spill. On the idle machine, one run each: 40.9 s with a profiler, against 45.5 s. |
| One spill file per window instead of 64 | Opening and closing spill files had been 1.8% of the samples; afterwards opening was 0.5%. Not timed alone. |

## Result: worse

At f69c034 the cold job took 46.4, 49.0 and 47.6 s on the idle machine, against 41.9 and 43.9 s before this work. The 40.9 s above had a heap of
107 MB and peaked at up to 236 MiB; keeping the process within 230 MB cut the heap to 100 MB. C2 also starts later since then, and other parts
of the engine changed. Which of these cost the 5 s is not known, and the peak with 100 MB was not measured.

C1 with its heap of 121 MB then won three alternating cold runs on the idle machine: 44.7, 44.7 and 43.1 s against 50.7, 46.9 and 46.6 s. So workers under 320 MB
use C1 again; d565442 has the C2 variant. Warm runs were not compared. The next idea is to allocate fewer column arrays per batch.

Two workers of 8 slots and 920 MB, the same total, took 31.9 s, against 18.4 s with 8 GB each (one run).

## After packed rows

Batches now reuse their arrays (`packed-rows.md`). With 50M scans on four workers and 8 cores, tasks took 153 CPU-seconds against 72 to 80
with 2 GB each, and the collector 22. Three quarters of that were 255 full collections of 65 ms. A task's rows and hash tables outlive the young
collections, and the old generation has only about 35 MB free. These are single runs unless several figures are listed; the machine varied by 10%.

| Option | Full collections | Job, s |
|---|---|---|
| Unchanged | 253, 253, 257 | 32.6, 28.3, 34.1 |
| The array pool may use all unreserved memory ("Pool row arrays in the memory that no task has reserved", removed again) | 406, 409, 417 | 35.1, 34.0, 33.9 |
| A young generation of 20 MB; of 12 MB | 253; 264 | 30.6; 33.9 |
| A later build, which broadcasts `lane_days` | 386 | 30.9 |
| That, with C2; with C2 limited to 3 MB per compilation | 383; 372 | 29.7; 29.0, but the process peaks at 250 and 244 MiB |
| With C2 limited to 6 MB, and a heap of 108 MB | 388 | 28.8, at 233 MiB |

The larger pool lost because its idle arrays filled the old generation. The chosen design holds them by weak references, so they are reused until
the full collection that would have freed them anyway. A worker also frees the buffers of a finished scan. These two changes were measured together,
on the idle 32-core machine with 100M scans, alternating and verified:

| Cold job, s | Before | After |
|---|---|---|
| 230 MB | 27.6, 25.8, 26.3 | 24.6, 22.8, 23.0 |
| 2 GB | 11.6, 10.9, 10.3 | 11.8, 11.0, 11.5 |

The large workers lost in each pair, so only heaps under 512 MB now reuse evicted arrays; that restriction was not timed. Small workers then take 2.1 times
as long as large ones, which **misses** the target of 2. What remains is C1's code, and at this size apparently still the two extra shuffles of all scans:
their disks peak at 73 to 77 bytes per scan, against 48 with 2 GB.
 

## The division of a worker's memory

`--memory` covers the heap, direct buffers (a sixteenth, at least 16 MiB) and the JVM itself. Below 512m, a worker runs without the optimizing compiler, at about half the speed,
and the JVM gets at most 144 MiB. From 512m it gets 240 to 256 MiB. The heap has 81 MiB at 230m, 308 MiB at 500m, 228 MiB at 512m and 668 MiB at 1g.

`MemoryBudget` documents each share of the heap.

The tasks on a worker get equal shares of three quarters of the reservable memory, and an operator that outgrows its share
spills. One operator can also make another spill: a much larger one in its own task, or one in a task that holds more than an
equal share. Stream tasks never spill for others.

At most one source task per 32 MiB of heap, and at least one per slot, reads the changes of a Delta table at a time. The others wait, and take turns at each checkpoint, so many views of one table lag after a large commit.

Some memory cannot be spilled, such as one `ARRAY_AGG` value, which needs twice its size, or the state of one group of a Java
aggregate. It may take all the reservable memory. The request makes batch tasks spill, and waits up to a minute for them to do
so or to finish. If it cannot fit, the task fails with `OUT_OF_MEMORY`, and the error names the operator and the size.
A Parquet page is reserved in the same way, and may have at most 1 GiB and half of the heap.
