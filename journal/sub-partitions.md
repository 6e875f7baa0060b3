# Sub-partitions: splitting large partitions at their sources

## Problem

At 40 TB, a partition of a 2,000-way shuffle has 300 million rows. It was the unit of memory, scheduling and recovery at once. At 6661d097, on 100M scans:

| Rows per partition, worker memory | 1.6M, 1g | 25M, 1g | 100M, 870m |
|---|---|---|---|
| Task ns per scan | 636 | 1,006 | 1,616 |
| Spilled bytes per scan | 0 | 40 | 95 |
| Seconds that the loss of one of four workers adds | 5 | 21 | |

The last column has as many rows per byte of memory as the real job on 2g workers. Each operator spilled by itself, some twice. A lost worker meant three tasks of 300M rows in sequence,
about 400 s, and at most 2,000 slots had work.

## Roofline

A row that must end in one of 500,000 sets needs two passes of a radix partitioning, because a map of 4M rows cannot write blocks of 8 rows. The second pass decodes, hashes and encodes it once more:
about 50 ns, or 110 ns per scan for the job's two large shuffles and `shipments`. So 0.75 microseconds per scan were possible with the operators of that time.

## Options

Only the last was built. The other figures are calculations for 600 workers.

| Option | For | Against |
|---|---|---|
| More partitions | No second pass | With 32,768, a block has 2 KB, a worker serves 4 million disk reads per shuffle, and tasks of 19M rows still spill. |
| Faster spilling in each operator | A local change | Three operators still write each row, and scheduling and recovery stay as they were. |
| The reducer scatters its partition into a file, which the tasks of its ranges share | One request per partition and source. It could start during the scan. | The file has 4 GB, so it reaches the disk. All ranges must go to one worker, whose slots wait for the scatter. A rerun, a backup or a moved range needs the next option as well. |
| **Each source splits its 7 MB of the partition, and any task reads its range** | One mechanism, with no placement rule in the leader. A split lives for seconds, and a source reads each map's file in order. | 16 times the requests: 32,000 of 440 KB per worker and shuffle. A rerun makes the sources decode 16 times its rows. |

The scatter at the reducer was the plan. It was dropped on noticing that its path for reruns does the whole job.

When the partitions are few, the maps could write the sub-partitions themselves at no cost. That was left out, because it does nothing for 2,000 partitions, and a benchmark with 4 partitions would no longer measure the real path.

## Details that needed a decision

- **Tasks and passes.** One task per sub-partition would give 512,000 tasks per stage, and the leader needs about 500 bytes for each. A task therefore has a range, and `FragmentRunner` runs it in passes.
  Writers and partial aggregations stay open, so their blocks and their reduction are those of the whole task.
- **A map on two workers.** A split merges a source's maps. For merged small outputs, a reader drops an answer that repeats a map, and asks again. After a rack's pause, thousands of maps exist twice, and each reader would
  then have caused splits of its own. A split instead keeps its rows in the order of their maps and states their counts, about 1 byte per 8 rows, so the reader drops only the repeated rows. This also lets the first request include replicas.
- **A full disk at the source** must not fail a read that needed no space before, nor blame the reader's disk. The source sends the unsplit partition.
- **Reruns.** An assignment names the partition's ranges that need not run. The sources drop those rows before encoding them, and know when a split has had its last reader.
- **Memory.** The split buffers first had a shared reservation. That counts against the limit for shared join tables, and a table that is refused there is built again in every pass. They now have their own share of the heap.
- **Hot partitions** first got more ranges than others. That only hid them from the leader, which starts large tasks first, since the hot key stays in one range.

## Results

The nightly job over 100M scans ran on four workers of one slot and 1g, which could not read each other's files. Jobs with 64 and 4 partitions alternated after a warm-up. The two commits ran at the same time
on different cores of one machine, beside two further clusters, so all times are about 1.6 times those of the first table. The run of 6661d097 was stopped before its last three jobs.

| | 6661d097: 64 partitions | 4 | f7ef20c3: 64 | 4 |
|---|---|---|---|---|
| Seconds | 29.2, 28.7, 26.9 | 52.2, 50.1, 44.5 | 28.4, 28.0, 27.3 | 29.9, 28.8, 28.5 |
| Task-seconds | 104, 104, 98 | 184, 178, 156 | 104, 101, 98 | 99, 93, 92 |
| Worker CPU-seconds | 120, 114, 105 | 199, 187, 160 | 115, 112, 106 | 124, 113, 113 |
| Seconds with a worker replaced at 70% | 32.6, 34.5 | 79.6 | 32.4, 33.1, 33.6 | 32.5, 38.6, 35.9 |

Splitting runs outside the tasks, so only the CPU time includes it. With one partition of 100M rows on one worker of 870m, the first job took 269 CPU-seconds before and 130 after, and the next two 103 and 89.

Small jobs take none of the new paths. On the shared machine, 16 clients ran 182, 151 and 148 per second before the commit, and 141, 167 and 153 with it.

In a profile of one worker with 25M rows per partition, splitting had 7% of the samples: a third for decoding, and two thirds for packing, sorting and encoding.
[real-volume.md](real-volume.md) has partitions of 300M rows on separate machines.

Nineteen jobs with 1 to 3 partitions on four workers ran with one fault each: a pause, a kill, a restart, a drain, a master's restart or a full disk. Thirteen were the nightly job, whose tables equaled those of a run with small partitions.
Six had `RAND`, `UUID` and a key with a fifth of the rows, and their totals were consistent. In a further job the first splits took 14 s, and no reader reported its source as blocked.

## What did not gain

**Workers of 230 MB.** The deduplication and the window no longer spill there, but the job is no faster. With 20M scans on two such workers, on the shared machine, it took 87 and 80 CPU-seconds with sub-partitions and 83 and 68 without,
in alternating jobs that began with the former. Passes of a half and a quarter of the size took 68 and 88. Spilling was never the cost: one worker had 148 full collections of 70 ms in a job of 38 s, because any pass outlives a young
collection in a heap of 81 MB. [low-memory.md](low-memory.md) has the earlier attempts.

**Peak disk** is unchanged at 47 to 49 bytes per scan, and 73 with those workers. It is the outputs that are kept for recovery while there is space.
With disks of 45 bytes per scan, one such job of 20M scans peaked at 29, took as much CPU time, and had no failed or recomputed task.

## What remains

- A loss of 10% of the workers touches four fifths of the partitions, so the sources read most of each shuffle again: about 45 s each at 250 MB/s. Giving the ranges of a partition to one rack would bound this for the loss of a rack.
- The scan waits for storage while the cores idle. Splitting and fetching during it would save about 45 s of 575 on twelve machines, but needs 14 more bytes per scan of disk, and a cursor per source instead of lists of missing maps.
- Shuffling the wide rows only once, by `shipment_id`, was not built. The check that no `scan_id` has two shipments needs a shuffle of 6 to 9 bytes per scan to save one of 10, for about 40 ns per scan.
- A broadcast table that is too large to share is built once per pass.
