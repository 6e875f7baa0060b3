# The size of output files

## Problem

Each task of a sink wrote one file. With 2,000 partitions the nightly job wrote over 8,000, among them about 2,000 for the 6,000 rows of `out_depot_statements`. At 598 workers,
verifying them took 3.3 s of the commit ([night-run-at-scale.md](night-run-at-scale.md)). [Sub-partitions](sub-partitions.md) give a stage up to 32,768 tasks, so
`out_scan_exceptions` alone would have had 32,000 files of about 2 MB at 40 TB.

## Options

| Option | Verdict |
|---|---|
| Fewer, larger tasks in a stage with a sink | Not built. The exceptions are written by the deduplication, whose tasks must stay small for recovery. |
| Several tasks on a worker append to one file | Not built. A task's sink result would depend on other tasks, so it could not be retried or moved alone. |
| Compact the table after the commit | Not built. It writes and uploads each row twice, and only Delta tables could have it. |
| **Store the rows, and write them in a later stage** | Chosen. It needs only the planner, and that stage is sized from measured bytes. |

The further stage costs one more encoding of the rows and their transfer, because a task reads the outputs of many workers. It is therefore used only above 256 tasks and two per slot,
and when the estimate of a file is under 16 MB, which [early uploads](early-uploads.md) later halved. An estimate after a filter, an inner join or an aggregation counts as a sixteenth, since a wrong "large" cannot be corrected later.

A stage that scans a table is left alone. A job that only filters 40 TB needs no local disk today, and a wrong estimate would make it store its whole output there.

## Results

| Job | Before | After |
|---|---|---|
| 100M scans, 2,000 partitions, 16 slots: tasks that write the invoice lines; the exceptions | 2,000; 2,000 | 16; 3 |
| 3.6 billion scans, 12 partitions, 12 slots: the same | 352; 3,072 | 48; 12 |
| 600 billion scans, planned only: 3 billion exceptions | 32,000 | 600 |

The time that this saves was not measured by itself. On 16 cores, warm jobs with 2,000 partitions took 12.5, 10.7 and 10.6 s, alternating with adaptive ones of 9.9, 7.2 and 7.4 s. That is 1.45 times, against 1.7 to 1.8
earlier, but other changes lie between the two.

**A wrong guess.** The first limit was 32 MB, and every join made the estimate uncertain. On twelve one-core machines the invoice lines then took a further stage of 14 s, to turn 352 files
of about 14 MB into 48. Most of that is the writing itself, but 5 GiB crossed the network once more, and the uploads no longer overlapped the window's hot key. The limit is now 16 MB, and a
`LEFT JOIN` counts as keeping its rows. That change was not timed.

## Detailed rules

Each task of a sink writes its own file. If a stage after a shuffle has over 256 tasks and over two per slot, and their files may be smaller than 8 MB, the tasks store their rows instead.
A further stage then writes files of up to about 128 MB. It has one task per slot if each still gets 250,000 rows.

A task does not wait for a slow object store. Its files wait in the worker's memory, and then on its disk, in at most 2 GiB per slot and an eighth of the free space.
Meanwhile its slot runs other tasks, and later stages read its rows. The job commits only when all files are stored.

Partitioned tables and sorted writes have their own [division into files](../docs/delta.md). A job that only scans and filters writes one file per scan task, because it must not need local disk space for its output.
