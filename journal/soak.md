# The soak test

## Problem

Results must stay exact and resources bounded for an hour under random faults. The history check's long mode could not show that: it ran
neither Galvor job, measured no native memory, asserted nothing, and restarted every process within minutes, which hides its leaks.

## Design

| Choice | Reason |
|---|---|
| One master and one worker are never killed | A leak per job, connection or epoch accumulates in them. |
| Samples between batch runs, after a full collection | A running batch would dominate the heap and the disks. |
| The median of the last quarter against that of the second | The Raft log and the stream state rise and fall between snapshots and merges. The job history fills in the first quarter. |
| Two small jobs per second | The default history of 1,000 jobs is full after nine minutes. |
| A second stream, with 200,000 keys of state and a Delta sink | The billing stream's state is too small to exercise state files. |

## Runs

Three masters and four workers of 1 GB on a shared, overloaded machine, so the latencies mean little. One run each. In every run all
results were exact: each batch run equalled DuckDB's, and the streams' totals equalled the producer's.

| Code | Minutes | Faults | Batch runs | Events | Resources |
|---|---|---|---|---|---|
| Early in the round, without the second stream | 15 | 72 | 96 | 47M | Passed, wrongly: the leak below was within the tolerance |
| Before Delta cleanup, 1M keys | 30 | None | 346 | 54M | Failed: the Delta table's files, and the state's size |
| 2eb3e22, seed 21 | 61 | 293, in 121 epochs | 381 | 186M | **Failed: the master's heap** |
| e8326dd, seed 22 | 27 | 134, in 55 epochs | 225 | 86M | Passed |

**The leak.** In the hour's run no job left the history: there were 3,801 after 30 minutes. The last sweep of a job was due two minutes after
the leader's first one, and epochs lasted about 30 s. A run without faults cannot show that. e8326dd counts from the logged time, and the history
then stayed at 1,000 jobs. **A full hour has not been run on the fixed code.**

**The state's size** in the second run varied between one and five times the live state, because merges are size-tiered. That is bounded,
but with 1M keys one cycle was longer than a quarter of the run. The key count was lowered to 200,000 for that reason, before the last two runs.

Medians by quarter, in MiB or as counts:

| Series | 61 minutes, 2eb3e22 | 27 minutes, e8326dd |
|---|---|---|
| Master heap | 37, 48, 59, 71 | 34, 36, 40, 40 |
| Master native memory | 294, 322, 336, 339 | 278, 287, 304, 310 |
| Master threads; descriptors | 61, 62, 61, 61; 189, 191, 190, 188 | 54, 57, 52, 59; 184, 184, 182, 186 |
| Master log | 12, 22, 26, 34 | 11, 14, 17, 16 |
| Worker heap | 77, 80, 81, 88 | 66, 72, 75, 79 |
| Worker native memory | 186, 194, 200, 205 | 163, 182, 188, 187 |
| Worker threads; descriptors | 44, 45, 46, 47; 221, 223, 225, 229 | 45, 45, 43, 43; 220, 224, 221, 222 |
| Worker disk | 18, 21, 22, 25 | 14, 12, 14, 18 |
| Storage; its files | 52, 51, 48, 48; 112, 116, 113, 115 | 43, 45, 48, 52; 101, 111, 127, 139 |
| The batch's tables | 6 throughout | 6 throughout |
| Peak resident memory of a worker, of 1,024 | 995 | 969 |

## Not shown

- The worker's heap, both kinds of native memory, and the storage's file count in the last run rise within the tolerance. The causes were not
  established. The bounded cache of Parquet footers and the JIT compiler are candidates for the memory.
- PostgreSQL is not killed here, and storage is a local directory. The history check kills PostgreSQL.

## After publication moved to workers

A 32-minute run at 999c40f5, on an 8-core machine and through 67 epochs, kept 373 batch runs, both streams and all small jobs exact. Tables, expired
Delta files, storage and local disks stayed within their tolerances, although storage rose from 60 to 68 MB in the last quarter. The run **failed** on the live heap
of the master that is never killed: 33, 44, 48 and 53 MB by quarter. Heap dumps of a second run, ten minutes apart and compared by reference path, showed the
cause: the cache of Parquet footers grew from 3.6 to 10.2 and 12.4 MB on that master, and likewise on the workers. Each batch run replaces its tables, so
the cache kept the footers of deleted files until its size limit, which an hour does not reach. Footers now expire five minutes after their last use. The
other changes were bounded: the log's open segment, the job history and idle HTTP connections.

With the expiry, a run of 35cae6ea was stopped after 24 minutes, 128 faults and 278 exact batch runs, so the streams' final totals were not compared. The master's heap was 33, 40, 40 and
41 MiB by quarter. The worker's was 80, 85, 75 and 94 MiB, and storage rose from 42 to 60 MiB. Both are within the tolerances, but a full hour has to show that they level off.

## An hour at 377e8b3a

Through 301 faults and 121 epochs, 852 batch runs, both streams and all small jobs were exact. The run **failed** on the disk of all masters, and on the live heap of the one that is never killed.
All other series were within their tolerances.

| Series | Medians by quarter |
|---|---|
| Master heap, MiB | 39, 50, 56, 71 |
| Master disk, MiB | 12, 22, 32, 45 |
| Finished batch runs | 68, 268, 454, 714 |

The probable cause comes from reading `GarbageCollector`. Queries now have a history of their own, so the small jobs no longer displace the batch runs, and 852 of those do not reach
`jobs.max-history`. Both series rise by about 50 KiB per batch run, and should therefore level off at 1,000 runs. **This is not confirmed**: there is no heap dump, and no longer run.
A run past 1,000 batch runs, or one with a smaller history, would decide it. The test's tolerances and load are unchanged.

## An hour at 82147f4b

On eight cores of its own, through 290 faults and 113 epochs, 463 batch runs, both streams and all small jobs were exact. The masters' heap and disk level off once the history is full.
The run **failed** on one series, the storage's file count.

| Series | Medians by quarter |
|---|---|
| Master heap, MiB | 38, 44, 44, 46 |
| Master disk, MiB | 10, 19, 20, 20 |
| Files in the storage | 111, 200, 375, 503 |

The new files are in the archive of request ids (L33). Each writing job that leaves the history stores 70 bytes there, so that its id never creates a second job (P5).
The shorter history of the fix for soak-1 brings that within the hour. The test is unchanged. Packing the entries into a bounded number of files would satisfy it, but changes a stored format. [L33](bugs/masters/L33-request-archive-grows.md) has that fix.

## The load and the samples

| Load | Verification |
|---|---|
| The nightly batch, which replaces the same tables with a retention of 0 | Each run's four tables equal DuckDB's. |
| The billing stream, from Kafka to PostgreSQL | The event count never decreases, and the final totals equal the producer's. |
| A stream with 200,000 keys of state, into Delta with a `log.retention` of 15 minutes | The final counts of keys and events |
| Two small jobs per second | Each result |

Between batch runs it writes to `samples.csv` the size and file count of each node's directory, of the cluster's storage and of
the tables. One master and one worker are paused and partitioned but never killed, and for those it also samples the live heap,
native memory, threads and descriptors.
