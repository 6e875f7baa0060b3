# Splitting hot window partitions

## Problem

On 200 workers, the nightly job's invoice lines and statements took 13 sequential stages and 20 s for 4 s of tasks per worker. One stage
was a single task of 4.9 s, the `RANK` by tier. A split cost four more stages: a sample, the range index, the row count of each range, and
their running sum. It therefore started only at 2M rows, and it could not serve `LAG`.

## Design

Each map task sorts its rows, and sends every range *context rows*: copies of its nearest rows beyond the boundary, one of which carries
the aggregate of all the others. The ordinary window operator then runs on a range and its context, and a filter drops the context.
The offsets travel in the shuffle, so the two counting stages and their broadcast are gone.

| Option | Outcome |
|---|---|
| Count the ranges in one task | Not built. It leaves three more stages, and only serves ranks. |
| A second exchange for the offsets | Not built. It doubles the requests of an all-to-all round. |
| Sample the first few maps, without a stage | Not built. Files that are ordered by time would give one huge range. |
| Sample every window's input while it is shuffled | Chosen up to 2M rows per slot. Beyond that, hashing the rows is estimated to cost more than a stage. |
| Partial sums as BIGINT | Rejected. A subset of the rows can overflow although the frame does not, so they have 128 bits. |
| Splitting moving sums of DOUBLE, and moving averages of the widest decimals | Removed. The frame of a context row has rows that are not adjacent, so alternating values of 1e308 and -1e308 failed with an overflow. |

Floating-point sums and averages over unbounded frames would need accumulator states in the context rows, and are not split.

`WindowPushdown` moves `ROW_NUMBER` below the join with `depot_surcharges`, so its shuffle and split run beside the overhead rounds.

## Figures

The first table counts the sequential stages after `depot_surcharges` in replays of the planner with both windows hot. These changes were not
timed on a large cluster by themselves.

| Plan | Stages |
|---|---|
| Before | 16 |
| Context rows, by calculation | 12 |
| And the early sample, by calculation | 10 |
| And the pushdown, replayed for 6 billion scans and 600 workers | 8 |

An idle 8-core machine ran these queries on the 15M orders of TPC-H alternately, three times each. The start was 10b6628f, so the
difference includes a faster scan. The results equal DuckDB's.

| Seconds | Before | After | DuckDB |
|---|---|---|---|
| `LAG` and a whole-partition `MIN`; one partition has two thirds of the rows | 5.31, 5.99, 5.76 | 0.84, 0.85, 0.81 | 0.87 |
| `RANK` in three partitions | 1.19, 1.15, 1.31 | 0.58, 0.62, 0.87 | 0.72 |

## A wrong result in f316c2a

The old rule split any window that read a hash exchange, and did not check that the exchange's keys were among its partition columns.
A view that was shuffled back to another key for its other readers could be that exchange. Its hot and cold rows were then numbered
separately. With `batch.skew.min-rows` at 1, a sum of ranks was 451,354 instead of 478,085. `SplitWindowTest` has the query.
