# Group boundaries and other costs of multi-stage jobs

## Problem

The profile of ten workloads and the nightly job was flat: final aggregations 18%, exchange writes 13%, partial aggregations 12%, windows 11%,
probes 8%, scans 7%, projections 6% and garbage collection 6%. Two causes were common to several of these. Each operator of a stage packed its whole
input into hash buckets, although the operator before it had just produced those rows bucket by bucket. And most batches got new arrays.

## Design

After each bucket, an aggregation or a window calls `finishGroups(columns)` on its consumer: no later row has the same values in those columns.
Projections and in-memory join probes forward the call if they copy the columns. An aggregation or a window whose keys include them
finishes its buffered rows, which are still in the CPU cache, and reuses its table. `getGroupingColumns` goes the other way, so that
the first operator chooses buckets that suit the later ones. Ignoring a boundary is always correct, and plans do not change.

The other changes:

| Change | Reason |
|---|---|
| `KeySubsets` chooses an exchange's keys for all later operators. | It removes three shuffles from `baskets`. |
| `PartialAggregationPolicy` keeps its outcome across the tasks of a stage. | A short task spent most of its rows on trying a large table. |
| Kernels and 128-bit columns use the `ArrayArena`. | With the reused tables, the eleven jobs allocate 47 GB instead of 87 GB at a quarter of their size. |
| Sliding sums and counts use prefix sums. Sliding `MIN` and `MAX` of decimals compare in place. | The running `MAX` of TPC-DS query 51 took 700 ns per row. |
| `RankPruner` drops rows before a top rank sorts them. | With its input clustered by boundaries, the top rank of `baskets` went from 803 to 2,231 ms. |

## Operators

Milliseconds from `EXPLAIN ANALYZE`, in single runs at a quarter of the size, on 4 cores of a machine with a load average of 20 to 100. Such times vary by 30%.

| Job | Operator | 6661d097 | After |
|---|---|---|---|
| `inventory` | Final aggregation | 2,685 | 809 |
| | Window | 2,615 | 1,351 |
| | Partial aggregation | 3,392 | 2,240 |
| `ledger` | Final aggregation | 1,839 | 1,182 |
| | Window | 1,960 | 845 |
| `auctions` | Window | 2,109 | 1,135 |
| `claims` | Final aggregation | 1,527 | 871 |

Whole jobs gained much less than these operators. The workers' CPU time fell by 7 to 34% for seven workloads, and not at all for `history`, `auctions` and `hot-key`.

## Jobs that were not profiled

`trips` and `subscriptions` were never profiled. The figures are the workers' CPU-seconds in three alternating rounds, at a quarter of the size, on 2 workers of 2 slots
and at a load average of 40 to 75. The later build also has the other changes of its time, such as sub-partitions. All outputs equal DuckDB's.

| Job | Run | 6661d097 | f7ef20c3 |
|---|---|---|---|
| `trips` | Cold | 22.6, 19.3, 20.5 | 19.4, 18.1, 21.6 |
| | Warm | 10.4, 8.7, 9.8 | 8.1, 7.5, 9.6 |
| `subscriptions` | First, after `trips` | 15.8, 14.4, 16.0 | 18.0, 13.8, 19.6 |
| | Warm | 13.0, 12.2, 12.4 | 12.9, 11.6, 17.0 |

Warm, `trips` gained 2 to 22% per round, and `subscriptions` nothing. Neither has been measured on an idle machine.
