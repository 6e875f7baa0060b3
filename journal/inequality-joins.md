# Joins on inequalities

## Problem

A hash join had an optional index for range conditions. Ten ordinary shapes missed it or could not be divided, and took quadratic time without a message:
nested intervals, an end that may be NULL, `ABS` of a difference, one hot key among rare ones, a refused reservation, ranges on the preserved side,
two large inputs without a key, and every spelling of an as-of lookup.

## Design

| Part | What it does | Class |
|---|---|---|
| One parser | Finds the bounds that a condition implies. The operator and the planner both call it, and the condition itself is never changed, so a bound may be too wide. | `JoinInequality` |
| A sorted index | Sorts each key's build rows by the lower bound. A running maximum gives the range of candidates, and a maximum tree skips those that end too early. | `IntervalIndex` |
| A range key | Samples (keys, value), gives each row the index of its range, and repeats an interval in each range that it overlaps. The index is one more equality key. | `JoinRanges` |
| Preserved rows | A repeated row cannot know whether it has a match. Rows that agree on the condition's columns have the same matches, so an anti join on those columns finds the others. | `RepeatedJoinInputs` |
| Nearest matches | `LEAD` turns each build row into an interval up to its successor. This is `ASOF JOIN`, and it also restricts a join below a top rank, `MIN` or `MAX`. | `NearestMatches` |

A difference is solved in DOUBLE with a margin, for all types, so no bound can overflow. A prefix `p` is the interval from `p` to `p` followed by the byte 0xFF.
Strings and 128-bit decimals are indexed by their rank in a sample, because their first 8 bytes are often equal.

## Options that were not built

These were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| A separate operator that sorts both inputs and sweeps | It needs its own spilling of open intervals, join types, broadcast and runtime filters. It also sorts the large input when the small one fits in memory. |
| Classes of intervals by length, each with a running maximum | Many short intervals beside one slightly longer one are still quadratic, and strings have no length. |
| Row ids for the preserved input | A recomputed task must give the same ids, which needs a total order. |
| Adding derived bounds to the condition | Every join on unique keys would evaluate them per pair. |

## Measurements

The cluster had one master and 2 workers of 2 slots and 1 GB, on 4 cores. Other work shared those cores, and slowed DuckDB by a factor of up to 4 between the two runs, so compare the ratios to
DuckDB within a run. Each figure is a single run, or the faster of two under 3 s. The old and the new build were not alternated. DuckDB ran an equivalent rewrite where it has the same cliff, and verified all rows.

| Shape, 20M rows | Before, s | DuckDB, s | After, s | DuckDB, s | Growth from 2M rows |
|---|---|---|---|---|---|
| Disjoint ranges, as a control | 1.8 | 6.0 | 8.6 | 20.9 | 7.1 |
| Nested ranges | over 15 | 2.0 | 16.9 | 8.3 | 12.8 |
| Ranges on the left of a left join | over 15 | 8.0 | 8.9 | 26.1 | 4.8 |
| 10M ranges | over 15 | 8.0 | 11.1 | 21.7 | 8.6 |
| A band on a hot key | over 15 at 2M rows | | 10.6 | 5.3 | 14.6 |
| `ABS(a.x - b.x) < 50` | over 15 | 0.22 | 0.62 | 0.65 | 3.3 |
| An open validity period | over 15 | 2.7 | 2.5 | 3.8 | 5.1 |
| `LATERAL` with `LIMIT 1` | over 15 | 0.64 | 1.8 | 0.76 | 3.4 |
| `QUALIFY ROW_NUMBER() = 1` | over 2 GB shuffled | 0.64 | 1.2 | 0.82 | 4.0 |
| `NOT EXISTS` of a later row | over 15 | 0.26 | 0.58 | 0.49 | 2.4 |

On 3 masters and 3 workers, a full range join survived a killed worker, an `ASOF JOIN` on a hot key a pause of 8 s, and a divided window a failover. All gave DuckDB's rows.

## Wrong guesses

- A keyed join was still broadcast by the size of its hash table alone. The index was then refused, and all 8 tasks spilled the same build rows, 542 MiB in all. The broadcast's limit now includes the index.
- The lateral form stayed 9.5 times slower than DuckDB after the rewrite, because its distinct outer values ignored the outer `WHERE`. With that filter it is 2.4 times slower.

## What is left

1. Only one dimension is indexed. A band in x and y needs grid cells, and two unrelated inequalities are divided like overlapping periods, which can repeat many rows.
2. A correlated `COUNT` or `SUM` over one inequality still joins all pairs. It should become a running aggregate.
3. An outer join whose preserved input is repeated stores all its pairs before the anti join.
4. If a build row's bound fails, such as by a division that another conjunct guards, its table gets no index.
5. The warning about rejected pairs arrives when a task ends. It should be part of a running task's progress.
6. A key with a wildcard, `a.k = b.k OR b.k IS NULL`, and Trino's `contains` get no key. `ASOF JOIN` is refused in stream jobs.

## Detailed rules

If a join's keys repeat or it has none, and its condition bounds a value of one input by the other input, the join sorts the build rows of each key by that bound.
A probe then takes logarithmic time per match, also among nested intervals. The index needs 72 bytes per build row, and a join with a key of 512 rows spills rather than omit it.
A bound is a comparison, which may have an alternative on one input such as `OR valid_to IS NULL`; a limit on a difference such as `ABS(a.x - b.x)` or `TIMESTAMPDIFF`; or a prefix from `STARTS_WITH` or `LIKE`.
Only one lower and one upper bound are used. When a task ends that has rejected over 200 pairs per row, the job's status gets a warning.
