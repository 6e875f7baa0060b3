# Memory traffic between operators

## Problem

The nightly job allocated 434 bytes per scan, and its profile was flat. For 100M scans on two workers of two slots, on a loaded Xeon host, it used 147 CPU-seconds:

| Exchange writer | Parquet | Window | Partial aggregates | Exchange reader | Joins | Projections | Compiler | Aggregates | Deduplication | Collector |
|---|---|---|---|---|---|---|---|---|---|---|
| 23 | 21 | 13 | 12 | 11 | 11 | 10 | 10 | 9 | 7 | 4 |

## The scatter

Nanoseconds per row of two words, in a microbenchmark on that host:

| Partitions | 256 | 250 | 2,000 |
|---|---|---|---|
| One store per word into the segment, as before | 15.7 | 11.7 | 22.6 |
| Without clearing the segment first | 15.7 | 13.5 | 23.1 |
| With a pass that loads the targets first | 12.6 | 12.5 | 18.4 |
| Through a buffer of 16K rows | 11.1 | 12.8 | 18.7 |
| **Of about 32K rows** (`WordScatterer`) | 8.7 | 10.8 | 16.3 |
| Of 64K rows | 10.1 | 8.9 | 15.8 |

## Other changes

- A filter that keeps long runs copies ranges, and a projection reuses the arrays of its filtered input.
- `CASE ... ELSE NULL` shares its value's array and adds only a null mask.
- A partial aggregation sizes its table from the stage's previous task.
- A batch is packed in the previous layout without a pass that finds its ranges. That pass runs only if a value does not fit.

All but the last lowered the 147 CPU-seconds to 140, in single runs. They were not timed one by one.

## Result

100M scans on 16 cores of an idle AMD EPYC machine, with 8 workers of 2 slots; seconds from submission to the end, in three alternating runs. The commits also differ by sub-partitions and group boundaries.

| | 6661d097 | ebc6b97b |
|---|---|---|
| First job | 11.2, 10.1, 10.0 | 10.7, 9.8, 9.4 |
| Its compilers' CPU time | 27 to 29 | 36 to 39 |
| Second job | 9.4, 8.5, 7.5 | 8.6, 7.3, 8.0 |
| Third job | 9.0, 7.8, 7.3 | 7.3, 7.0, 7.0 |
| Its task time | 119, 103, 95 | 97, 90, 92 |
| Fourth job, the first with 2,000 partitions | 14.7, 13.8, 13.6 | 11.5, 10.3, 11.6 |

In a warm job, tasks fill 85% of the slots' time, so removing all idle time would not give 1.5x either.

## Small tasks

With 25,000 rows per task, the job used 53 CPU-seconds against 30 (20M scans, one run each). Every operator pays for its setup and for new arrays, and partial aggregates reduce less. Two costs stood out.
Nanoseconds per row of seven columns, the best of five rounds in one JVM on the loaded host:

| Rows per task | 12K | 24K | 48K |
|---|---|---|---|
| A window's sort, which first collected up to 32K unpacked rows | 81 | 83 | 82 |
| With 8K until the first group boundary | 72 | 61 | 58 |
| A deduplication, which packed its first 16K rows again to learn that this frees little | 53 | 59 | 40 |
| Learning that from the duplicate filter | 49 | 44 | 32 |

## Not adopted

**No eager compilation while a job runs.** The guess was that the larger training run makes workers compile code that the job does not need. Without the list of classes, the compilers used 18 CPU-seconds
during the first job instead of 9.5 (20M scans, two workers, one run each).

**Shuffling the wide rows once.** The scans could be shuffled by `shipment_id` and deduplicated there, but the SQL does not promise that a retransmission has the same shipment. These gains are calculated from the profile:

| Proof | Gain in CPU time | Cost |
|---|---|---|
| Shuffle both ids by `scan_id`, and fall back if any has two shipments | 3% to 5% | One such scan makes the job 25% slower. Shipment 0 must be spread. |
| The same shuffle yields a list of duplicates, or of the rows to drop | 5% | Another shuffle in sequence |
| A first pass reads only `scan_id`, and only the duplicates take today's path | 9% | The store is read twice, which loses about 2 s on 600 workers. |

The narrow shuffle keeps most of the cost per row, which is the hashing, the scatter and the duplicate filter, and saves only bytes.
