# 2,000 maps times 2,000 reducers on 8 workers

The nightly job at 100M scans with `batch.shuffle.partitions=2000`: 60,000 tasks on 8 workers with 2 slots. The machine
and method are those of [shuffle-speed.md](shuffle-speed.md); each row is one run under a load average of 30 to 55, and
other modules changed between the rows.

## The problem

Each output had one block and one index entry per partition. The large stages then have 25 rows per block, and fourteen
small ones have 4.8M rows in 4M possible blocks. Two things showed it:

- The job took 67 s cold. Reading blocks of a few bytes took 98 of 815 CPU-seconds, and walking all of a worker's maps
  for every read took another 15.
- Three workers of 512 MB ran out of memory at only 1M scans. The stack trace pointed at the reader's bookkeeping, but
  that is 40 KB per queued task. The index was 16 KB per map and exchange, kept for every stage that lineage may need.

## Options

| Option | Verdict |
|---|---|
| Map the files into memory | Not built. It removes the system calls but not the blocks or the index, and mapped pages count toward `--memory`. |
| A sparse index | Not built. Most blocks of the large stages are not empty. |
| Merge each worker's maps into a new file when the stage ends | Not built. It writes the data twice, delays the stage's readers, and makes serving asynchronous. |
| Store ranges of partitions in one block; split them when serving | Chosen. |

A small output stores 128 to 256 rows per block, with a column of partition indexes. A partition of 256 rows or more keeps
its own block, so skew cannot make a merge large. The server decodes one window of partitions from all its maps, encodes
each partition once, and keeps the window until its partitions are read. No file is added, so restarts, copies and
approvals are unchanged.

A merged answer cannot be divided by map. A reader that already has one of its maps drops it and asks again for the missing
maps by index, which the server merges in the same way. Grouping is off below 8 tasks per worker, as on 600 workers, where
there is nothing to merge.

## Results

| Version | Cold, s | Second job, s | Second job, CPU-seconds |
|---|---|---|---|
| One block per partition | 67.1 | not run | not run (cold: 815) |
| Grouped partitions | 49.8 | 33.8 | 382 |
| Outputs under 256 KiB appended to one pack file per stage | 45.9 | 28.6 | 292 |
| Cheaper scheduling of tiny tasks | 47.6 | 31.9 | 319 |

- Grouping cut reads from files from 98 to about 9 CPU-seconds; merging costs 21. A small stage's output fell from 71 to
  20 MiB.
- Creating files cost 22.9 CPU-seconds, 0.4 ms each: this file system skips recently deleted inodes one by one. With packs
  it is 5.0, plus 2.5 for appending. Most of that row's other gain is the JIT compiler (110 to 34), from other changes.
- The last row delays reports by up to 5 ms while many tiny tasks are ready, lets tasks under 2 ms overlap, and drops a
  window once it is read. I expected it to halve the small stages, and it did not show in this run. Two clusters side by
  side on the same cores, at 1M scans, gave 45.9 against 49.6 CPU-seconds in the fourth job (47.4 against 49.0 in the third)
  and equal wall times. It stays for that small gain.

A small stage still takes 0.3 to 0.45 s for 2,000 tasks. About 0.7 ms of CPU per task remain, spread over thread wake-ups,
building operators, lists of maps in answers, and lineage uploads.

## A second profile

In a warm job at 100M scans, merging took 14% of the workers' samples, writing output files 7%, and sorting rows by partition 8%.

| Finding | Share | Change |
|---|---|---|
| Each task and each window allocates its sort arrays, which are never in the cache | 5.3% | A bounded pool of arrays |
| A window reads one block of each map: one system call per 256 rows | 4.7% | Up to four blocks per window and read |
| Outputs of 0.7 to 1 MB are too large for a pack, so each creates a file | 3.5% | Packs take up to 2 MiB. |

The three were measured only together, in commit c112d83 against its parent. Both ran at the same time on the same overloaded
cores, with 6 workers and three jobs.

| CPU-seconds | Before | After |
|---|---|---|
| Task threads | 497 | 459 |
| Shuffle connections, which merge | 146 | 123 |
| Garbage collector | 93 | 123 |
| All workers; of that, in the kernel | 1,199; 245 | 1,173; 201 |

The third job took 96.0 and 94.6 s. The targeted threads use a tenth less, but the total is a tie, and the collector's increase is not
explained. Alternating runs at 20M scans varied too much to decide it: 22.1, 26.3 and 15.1 s before, 20.1 and 15.6 s after.

The bytes per row did not change. The scans arrive in random order, so delta coding has nothing to remove, and the first shuffle
has 19 bytes per row. Sorting each block by its widest column should save about log2(rows per block) bits per row, around 5%,
for a sort per block; it was not built.
