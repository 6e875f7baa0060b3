# Aggregations of many groups

## Problem

In `baskets`, final aggregations had millions of groups per task, cost 135 to 165 ns per row, and spilled. In `strings`, `COUNT(DISTINCT)`
shuffled every row twice. In `ledger`, a partial aggregation spent a tenth of the job to reduce 60M rows to 43M.

## Each change alone

An idle 8-core AMD EPYC virtual machine ran 4 workers of 2 slots and 4 GB. Each row switches one mechanism off in the same build. Times are
the second job on a new cluster, in three alternating rounds. The first round's output had DuckDB's checksum. The machine's speed
drifted by up to 25% between rounds, so only pairs are comparable.

| Mechanism | Job | On, s | Off, s |
|---|---|---|---|
| Hash buckets with one small table each | `baskets` | 7.8, 9.5, 9.5 | 10.4, 12.9, 13.6 |
| | `strings` | 13.7, 12.8, 11.9 | 14.0, 12.4, 11.9 |
| | `strings`, 2 GB | 12.3, 10.5, 12.2 | 13.2, 13.7, 12.5 |
| Small partial tables above 0.65 groups per row | `ledger` | 5.1, 5.4, 5.2 | 5.6, 5.8, 6.0 |
| One shuffle by a key with many values | `ledger` | 5.1, 5.4, 5.2 | 5.4, 5.6, 5.5 |
| | `strings` | 13.7, 12.8, 11.9 | 13.7, 15.3; one cluster did not start |
| Prefetching gathered strings | `strings` | 13.7, 12.8, 11.9 | 13.5, 11.6, 12.0 |
| | `strings`, 2 GB | 12.3, 10.5, 12.2 | 13.3, 13.3, 12.7 |
| Sliding 128-bit sums row by row | `ledger` | 5.1, 5.4, 5.2 | 5.9, 5.2, 5.2 |
| Processing a window's output in clusters; removed | `sessions` | 6.5, 5.1, 5.6 | 6.2, 4.9, 5.4 |

Prefetching and the sliding sums are near ties. With 2 GB, `strings` took 19.0, 18.8 and 16.9 s at 10b6628f, and DuckDB 26.6, 25.3 and 21.9 s.
With 4 GB it broadcasts 2M pages with three strings, and that stage takes 1.7 times as long as it does after a shuffle.

The next table compares 10b6628f with the new code on TPC-H at scale 10, so it includes other changes to the scan.

| Query | Change | Before, s | After, s | DuckDB |
|---|---|---|---|---|
| `max-by` | A 64-bit accumulator instead of a byte key per row | 0.91, 0.95, 1.02 | 0.33, 0.39, 0.42 | 0.27 |
| `several-distincts` | One grouping per argument set instead of repeated rows | 0.87, 0.98, 1.24 | 0.47, 0.51, 0.76 | 0.57 |
| `order-limit` | The threshold filters the scan | 0.87, 0.98, 1.07 | 0.58, 0.64, 0.73 | 0.63 |
| `statistics` | No error terms for exact products | 0.99, 1.06, 1.12 | 0.85, 0.85, 1.01 | 0.37 |
| `median` | One key comparison per batch | 0.70, 0.85, 0.87 | 0.66, 0.60, 0.92 | 0.34 |
| `union` | Buckets, and a second partial sample | 0.89, 0.94, 0.99 | 1.29, 1.12, 1.15 | 0.97 |
| `count-distinct` | The same | 0.92, 0.97, 1.09 | 1.13, 0.97, 1.30 | 1.29 |

The last two rows are losses. Buckets gain nothing at about 350,000 integer groups per task, whose table the L3 cache holds. The second
sample is now taken only if no key repeated in the first; the two queries were not timed again.

## Failures and wrong guesses

- **Buckets for dense keys.** A bucket's keys are sparse, so they lose the direct array. 100,000 dense groups went from 12 to 27 ns per row,
  and the final aggregations of `deep` from 1,028 to 1,767 profile samples. Keys of up to 22 bits now stay in one table.
  `deep` then took 3.3, 3.2 and 3.2 s against 4.3, 3.9 and 3.7 s at 10b6628f, and `hot-key` 4.5, 5.2 and 4.2 s against 5.5, 5.0 and 4.1 s.
- **Buckets for seven string keys.** 533 and 549 ns per row against 461. More than three string keys stay in one table, at about 420 ns, of
  which concatenating and splitting are 30%. Keys that others determine are not dropped, because no table declares a unique key.
- **Clusters.** "Process the output of a window in clusters" ran a second window or an aggregation on pieces of 12,000 rows, and skipped the
  sort if they were in order. It lost in all three pairs; the cause was not profiled. "Remove the clustered processing of a window's output"
  removes it.
- **Stores whose address depends on a loaded slot** were thought to serialize the insertion loop. Without them: 43 and 35 ns against 37 and 43.
- **Spare slots in a bucket's table:** 37, 38 and 42 ns against 39, 37 and 48.

## What remains

| Phase | Now | Estimated roofline | Where the rest goes |
|---|---|---|---|
| A bucketed row with integer keys | 38 ns | 15 ns: packing, one scatter, one cached probe | Insertion, and new arrays for each bucket |
| The nightly job's aggregations | About 140 ns per scan; 175 before, on a busy machine | 50 ns | Cache misses in partial tables of Zipf keys, which must be large to save network bytes |
| `statistics` | 5 ns for each of nine exact sums | 1.5 ns | Two error-free additions per value, through memory |
| `median` | A full sort in five tasks | A selection | Not built |

Passing packed rows from the exchange reader to deduplication and the window was not built. Blocks now store residuals, which those operators
cannot use, and packing and unpacking inside them is about 1.5% of the nightly job's samples. Tables are not reused between tasks; growing and
allocating them is about 2% of `baskets`.
