# Ordered pull: maps that write sub-partitions

## Problem

In the [deep run](deep-run.md), a source splits a partition when it is first asked, on the core that also runs its own task. Every reader waits for the slowest split, and the splits write and read the shuffle once more.
On one machine a split cost 110 ns per row. The plan was a *merged pull*: each source merges its finished maps in the background, into a few large files that are ordered by sub-partition, and serves byte ranges of those.

## Options

| Option | Second pass | Rows per block in the deep run | Verdict |
|---|---|---|---|
| Split on demand | At the source, while readers wait | 1,950 | The baseline |
| Merge maps in the background, in runs that fit the page cache (400 MB) | At the source, ahead of time | 230 to 900 | Not built |
| Keep the packed rows of several maps in memory, and write one file for them | None | 250 to 1,000 | Not built |
| **Each map orders its own rows by sub-partition** | None; at 40 TB, in the reading task | 122 | Built |

The background merge only moves the split's CPU time into the map stage, which gains nothing unless that stage waits for the store. It also writes the shuffle twice. If the merged file is a cache, a rerun finds it deleted and must split again.
If it replaces the maps' files, then restarts, replicas and lineage checkpoints all need a second format, and so do the rows in memory of the third option.

[sub-partitions.md](sub-partitions.md) had dismissed maps that write sub-partitions, because their blocks would be too small. That had not been measured. `ShuffleBenchmark` gave these figures for one run of a million rows, at f8fc715c:

| Rows per block | Write, ns per row | Read, ns per row | Bytes per row |
|---|---|---|---|
| 7,300 | 25.2 | 17.4 | 14.8 |
| 455 | 26.9 | 17.4 | 14.9 |
| 228 | 29.1 | 18.8 | 15.1 |
| 114 | 31.3 | 22.1 | 15.6 |
| 57 | 39.9 | 30.2 | 16.4 |

Blocks of 114 rows cost 11 ns and 5% more bytes, and a second pass costs at least 43 ns and a file. So a map should divide its rows as finely as about 100 rows per block allow, and it can do so more finely if the whole map is one run.

## Design

- **The planner** sets the number of sub-partitions that the maps keep apart, from its estimates. It takes the readers' target, or fewer if blocks would have under 96 rows. A map's run may have 4 million rows, four times the usual.
- **An output is still one map's file**, whose index has an entry per sub-partition. No block merges maps, so the proof that a reader has each map once, restarts, replicas and checkpoints are unchanged. A rerun reads only its own ranges.
- **A source** answers from its indexes, without decoding. It loads 12 to 24 KB of each map at a time with `posix_fadvise`. Those reads run in parallel, and do not trigger the kernel's read-ahead of 8 MB.
- **The reading stage** takes the maps' count if that is enough. Otherwise each task fetches the larger sub-partitions of its range and splits them itself, so no reader waits for another worker's CPU.
- **A wrong estimate changes no result.** An output with under 8 rows per sub-partition keeps only its partitions apart. Such an output, or a shuffle that is too coarse even for the tasks, is split on demand as before.
- **Fetching ahead.** Such a stage queues 16 s of tasks per slot instead of 4 s. The reader's memory then sets the size of a wave, and a wave is one request per source.
- **Partial aggregates are not ordered.** The estimate of `device_bias` was 8 times too large, which would have given blocks of 21 rows.

| Job | Sub-partitions that the maps write; that tasks need | Rows per block | Second pass |
|---|---|---|---|
| The base: 8 billion scans, 144 partitions | 64; 64 | 357, and 187 in the second shuffle | None |
| The deep run: 112.5 billion, 2,000 partitions (planned, not run) | 16; 16 | 122 | None |
| 40 TB: 600 billion, 2,000 partitions (planned, not run) | 16; 256 | 125 | In the task |

## Results

[deep-run.md](deep-run.md#the-three-designs-on-32-workers) compares the designs on separate machines. These are single cold jobs on the stand-in, with 112 million scans on a busy machine:

| | Split on demand | Ordered pull |
|---|---|---|
| Workers' CPU-seconds | 417 | 361 |
| Task-seconds of the deduplication and the window | 142 | 104 |
| Bytes written per scan | 83 | 55 |
| Peak disk, bytes per scan | 45 | 44 |

On the base, each step had this effect. The first two rows ran on other machines than the third, with CPU probes of 15 and 16 ms.

| Version | Deduplication, s | Window, s | First shuffle, GiB | Disk reads per input byte: deduplication; window |
|---|---|---|---|---|
| f8fc715c | 156 | 124 | 101.7 | 3.5; 3.3 |
| Ordered maps (81354a14) | 108 | 110 | **151.9** | 1.4; **3.4** |
| With the two corrections below, and the deeper queue | 92 | 119 | 100.1 | 0.9; 1.5 |

The deeper queue was not measured by itself. With both corrections, the job sent 171,000 requests instead of 217,000.

## What went wrong

**The first shuffle grew by half.** I first suspected the small blocks, but the rows were wider. A run chooses its column predictions from its first batch, and chose none if that had under 256 rows, as the first batch of each scan task had.
With runs of 150,000 rows this had spoiled a twentieth of each map, and nobody had noticed. With one run per map it spoiled everything. One small batch of plain strings likewise moved `scan_type` out of the packed rows.
The writer now defers small first batches, and small plain batches join the inline dictionary. The stand-in could not show this, because its two partitions give short runs.

**Loading ahead made the disk reads worse.** The first version loaded 64 KB or more of each map, one window ahead, and assumed that it stayed for 20 s. The busiest sources probably evicted it sooner.
They read 300 MB/s to send 35 MB/s, as the read-ahead of the kernel would cause. Small windows without a look-ahead ended that.

**The window stage gained little.** It had no shuffle waits on the base to begin with. In a profile of one worker, decoding the input took 9% of the task's samples, and the shuffle's I/O thread took a tenth of the core.
The rest is the operators, and the kernel and tunnel at about 16 s per GB including stolen time.

## Outcome

On [120 workers](deep-run.md#push-against-ordered-pull-on-120-workers), its job was faster than that of push, but its two large shuffles took more core time and more disk than is allowed. dcd3465b removed it; b8d6af47 has the code.
Its exact reads with `posix_fadvise` remain. The split in the task at its real size, and the first transfer during a store-bound scan, were never measured.
