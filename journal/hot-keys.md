# Hot keys after their first split

## Problem

At 600 workers, three stages of the nightly job each had one task of 7 to 10 s, although the planner splits a hot join partition
and a hot window partition. The run's stage table was not kept. The largest customer has 31M of 750M invoice lines.

## Finding the stages

The planner was replayed on 1M scans with every measured size multiplied by 6,000, for 600 slots.

| Guess | Result |
|---|---|
| The join with `customer_discounts` is not split, so the window and the last join inherit its skew. That would be three stages. | Wrong. The replay split all three, and so did a real cluster with lowered thresholds. |
| The partition histogram is missing at this size. | Wrong. It arrives in the same report as a worker's last result. |
| A split is uneven. | Right, by the replay's task layout and a test. |

A hot partition is divided by equal ranges of map indexes, because the leader knows rows per partition and rows per map, but not
rows per pair. That is even only if the key's rows are spread over the maps. After a first split they are not: the tasks that shared
the key were consecutive. By calculation, the third largest customer (13M lines) was in 33 consecutive maps of about 2,600, and the next
stage read 38 maps per task. Three stages read such an exchange: the window's sample, its range index, and the join of the depot statements.

## Options

| Option | Outcome |
|---|---|
| Report rows per map for hot partitions | Not built. A worker does not know which partitions will be hot, and 2,000 x 2,600 counts do not fit the leader's budget. |
| Slices with a stride over the maps | Not built. It changes lineage, fetching and the stored plans. |
| Order a split stage's tasks by a low-discrepancy sequence | Chosen. Such a stage keeps no partitioning, so its order is free. |

In `StagePlannerTest`, a key of 150,000 rows is split by a join and then by a window. The window's largest task had 152,299 rows
before; the test now requires under 70,000.

The window's other partitions could have up to 4M rows, the size from which a split pays for its four stages. Once one partition
pays, every partition above 0.75 of a slot's share is now split with it.

On 600 machines, with this and that day's other changes, no task after the scan took over 5 s.

At 100M scans on 16 cores the largest customer has 0.7M lines. Its task takes 0.4 s in a stage of 0.5 s, and is not split.

## Fewer tasks for a hot join partition

Each task that shares a hot partition builds the same hash table and emits its own partial aggregates. In the `hot-key` workload on 8 slots,
such tasks had 400,000 rows, and the join's stage emitted 18.8M partial rows for 100,000 groups. They now get a sixth of a slot's share. This was not timed alone.
