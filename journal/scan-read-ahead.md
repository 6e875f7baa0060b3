# Reading ahead across scan tasks

## Problem

At 598 workers the scan took 41.5 s for 31 s of the store's bandwidth ([night-run-at-scale.md](night-run-at-scale.md)). A task reads ahead within its own splits. But it starts with a footer
and a first fetch, during which the core idles, and ends with decoding and writing its output, during which the link idles. Tasks of a million rows consist of little else.

## Options

| Option | Verdict |
|---|---|
| Larger tasks | Rejected earlier: they lengthen the scan's tail and every recovery ([scale.md](scale.md)). |
| Two running scans per slot | Not built. Both tasks would take twice as long, and the leader would move tasks that it believes to be queued. |
| A prefetch method on `SplitReader` | Not built. Each connector would need it, with memory that belongs to no task, and the splits that a join's key filter excludes would be read too. |
| **Start the next task suspended** | Chosen. It opens its splits, which starts the fetches, and stops at its first batch. Suspension, memory and cancellation work as for any task. |

A worker does this only if the stage's latest task waited at least 40 ms, and 3% of its time, for its first rows. Local files do not, so their tasks keep the slot's whole memory.

## Result

One worker of one slot shuffled 20M scans, 807 MB, from MinIO through a proxy with 83 MB/s and 20 ms per request. The link needs 9.7 s. The machine was shared. Each version ran its
jobs on one cluster, after a first job that is not listed.

| Seconds of the scan | Before | After |
|---|---|---|
| 24 tasks of about a million rows | 14.7, 13.4, 14.8 | 11.5, 10.8, 10.9 |
| 6 tasks of about 4 million rows | 10.9, 10.9, 11.9 | 11.3, 11.3, 10.9 |

Small tasks gain a quarter. Large ones were within 12% of the link already, and **gain nothing**. With several storage nodes a worker also reads two files at once, which this proxy cannot show.

The first version counted the wait before the slot as run time, and reported 18 task-seconds for a stage of 11 s. That would have delayed backups, so a task's clock now stops while it is suspended.

## Costs

A worker has up to twice the bytes in flight, which may delay a stream's uploads to the same store. A rerun waits for the task that has started ahead, besides the running one. Neither was measured.
