# Keyed state of stream operators

## Problem

The deduplicated billing view adds a key to its state for every event: 300,000 keys, or 9 MB, a second. The state must be
snapshotted without stalling the task, restored at any parallelism, and hold that rate at ten times the workers' memory.

All figures are from one shared 32-core machine whose load average was 20 to 70 from other work. Identical runs differ by up to 2x.

## Choice: one log-structured merge tree, ordered by hash

A memory table of append-only pages keeps its entries across checkpoints. A checkpoint hands the addresses of the new entries to a
background thread, which sorts them by hash into a file. That file is both the incremental snapshot and a run of the tree, so spilling
costs no extra write. Key groups are the hash's high bits, so a restore at another parallelism only narrows each file's range. While
the state fits in memory no file is read.

## Against RocksDB

`KeyedStateBenchmark`: 24M keys of four integers, 1% duplicates, batches of 4,096, a checkpoint to a local directory every 50 batches,
64 MiB of memory for 660 to 800 MiB of state. RocksDB 11.8.1 had universal compaction, no compression, no write-ahead log, 14-bit filters
outside the memory limit, a memtable filter, `multiGet` and write batches, and keys prefixed by their key group. The commit
"Compare the state store with RocksDB" has that backend; "Keep the built-in state store and document stream jobs" removes it.

| Process CPU, ns per key, alternating runs | Built-in | RocksDB |
|---|---|---|
| Increasing ids | 766; 845; 1,150 | 8,932; 10,299; 9,685 |
| Random ids | 1,120; 1,153; 1,545 | 9,243; 10,132; 10,026 |

Those files were in the page cache. With both backends' files evicted three times a second and random ids, one run each on a loaded
machine: the built-in store took 1,514 ns of CPU and 4,198 ns of wall time per key, 101 s in all, and RocksDB had not finished when it was
stopped at 280 s.

RocksDB was not profiled, and was tuned only by the settings above. It would also bring a native library and memory outside the
manager's accounts.

## Ruling out old runs

After the memory table is dropped, each new key must be shown absent from every run. Measured with `benchmarks/stream-run --backlog
20000000 --deduplicate`, on 2 workers with 2 slots; events per worker CPU-second of the second and third run, with a profiler attached
except in the first row.

| Version | Events per CPU-second | What the profile showed |
|---|---|---|
| 128-bit filter blocks, 14 bits per key | 422k, 461k; with JFR 425k, 334k | JFR put 15% in file reads and almost nothing in the filter |
| 512-bit blocks, 28 bits per key in small runs | 322k, 323k | async-profiler: reads 1%, **filter probes 29%** |
| The same, with key ranges per run, one memory-table probe instead of two, and one pass per filter word | 440k, 481k | Filter probes left the top 30; the whole operator is 15%, the source 40% |

The wrong guess was to trust JFR, which also samples threads that wait in native calls, and to fix false positives first. The cost was
a cache and TLB miss per key and run, in a loop too long for the misses to overlap. The three changes of the last row were measured only
together. The benchmark above separates the key ranges: with random ids they rule out nothing, and a key costs about 1.4 times as much.

## Ten times the memory

`benchmarks/stream-run --workers 1 --memory 384m --deduplicate --seconds 480`, one run: 300,000 events/s at a 1 s interval, on one
worker with two slots. The totals were correct. The files were in the page cache, which `--memory` does not count.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| State, MiB | 715 | 1,237 | 1,753 | 2,261 | 2,780 | 3,288 | 3,805 | 4,324 |
| Lag p99, s | 0.68 | 1.37 | 0.70 | 0.70 | 0.70 | 0.71 | 0.81 | 0.72 |
| Worker cores | 0.67 | 0.60 | 0.58 | 0.60 | 0.57 | 0.60 | 0.58 | 0.51 |

The cause of minute 2 was not found. The RocksDB benchmark shared two of the worker's four cores throughout.

The same without the page cache: `--memory 320m --seconds 360`, while a shell loop ran `dd of=FILE oflag=nocache conv=notrunc,fdatasync
count=0` on the worker's state files twice a second. `fincore` found at most 52 MiB of them cached in all samples but one, which had 190.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| State, MiB | 615 | 1,234 | 1,766 | 2,274 | 2,796 | 3,310 |
| Thousands of events produced per second | 327 | 364 | 296 | 298 | 297 | 297 |
| Lag p99, s | 0.47 | 0.49 | 1.24 | 0.70 | 0.43 | 0.45 |

That is the third run. In the first two, on a busier machine, the producer fell to between 143,000 and 249,000 events/s, and p99 reached 2.6
and 1.3 s. The billing ids increase and retransmissions are recent, so few lookups reach old files. Updates of random old keys would cost a
disk read each, one at a time; that case was not run.

## Restoring large state

A new worker used to download its whole part before it started: 3.6 s of lag at under 1 GiB. It now opens each file at once and downloads
it in 2 MiB blocks in the background. A lookup reads a missing bucket from storage, and first fetches the run's filter if the key ranges do not
rule it out. With 0.8 GiB of state, a worker kill then cost a greatest lag of 1.15 s, in one run at 263,000 events/s with storage on the local
disk. It was not run against S3, or with more state.

## Not built

- Concurrent reads of the buckets that one batch of keys needs.
- Splitting large runs by key group. A merge of the largest run needs its size again in local disk.
