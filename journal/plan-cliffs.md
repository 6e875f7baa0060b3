# Plans that depended on spelling, skew or size

## Problem

Of 34 ordinary query shapes, 31 failed, ran in one task, or took over five times what DuckDB needs. [Joins on inequalities](inequality-joins.md) has ten of them, and the method of the measurements.
Afterwards 27 shapes ran again, and 24 passed. The others were a lookup in maps, JSON paths, and the first query of the new cluster on busy cores. Nothing was changed for the 7 that did not run again.

## Decisions

| Cliff | Mechanism | Alternative that was rejected |
|---|---|---|
| A function of a partition column read all partitions, and caused conflicts | `ConstantCondition` evaluates any deterministic condition whose columns are constant in a file. A failure keeps the file. | More patterns in the comparison of bounds |
| `date_trunc`, casts and shifts hid a column from statistics | `MonotonicComparisons` finds the column's range by a binary search over the function's results. | An inverse per function and unit |
| Trino's date arithmetic left a `CASE` around a constant | `ConditionNormalizer` removes the branches, in batch jobs only. | Doing so in `Simplifier`, which would move filters in stream jobs, and with them their state |
| A string key had the square root of the rows as its distinct count | A column without a dictionary has at least a fifth of the rows. | Measured sketches, which remain the real fix |
| `COLLECT_SET` built an array of all rows | It becomes `ARRAY_AGG(DISTINCT)`, which groups by the value first. | A mergeable set state |
| Percentiles of a hot group | `OrderStatistics` counts the values per sampled range, and sorts only the range with the position. | Counts per value, which save nothing for distinct values |
| `NTILE`, `PERCENT_RANK`, `CUME_DIST`, `DENSE_RANK`, and aggregates of a partition | `WindowDecomposition` restates them by ranks, counts and joins. | A summary type per function |
| `IGNORE NULLS`, `FIRST_VALUE` and `LAST_VALUE` | Each range also gets the nearest rows with a value, and those at the partition's edge. | A second window over row numbers, which shuffles twice |
| A hot partition of a full join | A left join and an anti join, which can both share it | Routing only NULL keys, which misses other hot keys |
| One field of a wide `ROW` | The Parquet reader uses the unread fields that the JSON reader already got. | Flat columns in the plan |

The check of an overwrite's unwritten partitions still uses only comparisons with literals. With evaluation, its model test showed that `INSERT OVERWRITE t SELECT * FROM t WHERE ABS(day) <> 3`
would succeed and keep the rows that its author may have meant to remove.

## Measurements

| Shape, at scale 10 | Before, s | DuckDB, s | After, s | DuckDB, s | Longest task after, s |
|---|---|---|---|---|---|
| Null-safe equality with `OR` | over 15 at scale 1 | | 1.3 | 1.5 | 0.3 |
| `OR` beside a frequent key | over 15 | 0.75 | 1.1 | 1.2 | 0.6 |
| `ARRAY_CONTAINS` | over 15 at scale 1 | | 0.81 | 0.89 | 0.4 |
| Join order with string keys | over 15 at scale 1 | | 1.2 | 1.2 | 0.2 |
| `COLLECT_SET` | failed | 0.50 | 0.48 | 0.75 | 0.2 |
| Four percentiles | over 15 | 3.7 | 11.4 | 3.9 | 3.6 |
| A share of the total | 3.9, in one task | 0.60 | 0.47 | 1.2 | 0.2 |
| `NTILE` | 6.0, in one task | 1.9 | 8.6 | 4.6 | 3.1 |
| `LAST_VALUE IGNORE NULLS` | 5.9, in one task | 2.0 | 8.1 | 4.7 | 1.5 |
| A full join with NULL keys | 4.8, in one task | 1.8 | 5.2 | 3.1 | 0.8 |
| One of 60 fields | 6.7 | 0.04 | 1.0 | 0.04 | 0.5 |
| A subscript after `UNNEST` | over 15 | 0.48 | 1.6 | 0.68 | 0.7 |
| 1,000 unions | refused | 1.9 | 3.3 | 7.2 | 0.7 |

The divided windows, percentiles and full join do more work in all than one task did. On 4 cores they gain little, and their gain on many cores was not measured.

The 125 queries of TPC-H and TPC-DS were compared by their stages at scale factor 1, not timed. Of them, 113 have identical plans. The other 12 have flatter unions and the same rows.
None has more stages or exchanges more rows, and TPC-DS 75 exchanges 18% fewer.

## What is left

1. Exchanges should report distinct counts and heavy hitters, and the stage planner should order the remaining joins again. Nothing of this exists.
2. The JSON paths of a column are still extracted one at a time. A subscript decodes its array once per batch, so very long arrays are still slow. A single field is still assembled into a `ROW` first.
3. `RANGE` frames with an offset, frames over 100 rows, `NTH_VALUE` and running floating-point sums keep a partition in one task. One task still cannot hold over 2 billion rows of a partition.
4. A percentile reads its input three times, and each range is found by a general comparison of all keys. A sample by row hash is uneven if the rows have few distinct values.
5. Table metadata is rebuilt per query, and a large footer is parsed per task. Recursion is planned per iteration, long alternations of regular expressions backtrack, and a `LIMIT` does not stop a join.

An independent test found that a negated range, such as `NOT (a.id < b.id OR a.id > b.id + 2)`, is still quadratic. `ConditionNormalizer` should move the negation inward.
