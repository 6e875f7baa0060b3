# Optimizer rules and kernels for common query patterns

## Problem

TPC-H and TPC-DS ran at about 0.6 and 0.75 times DuckDB's speed on 32 cores. At scale factor 4 on 4 loaded cores, however, the warm workers of caed4d68 used less CPU time than DuckDB:
1.13 against 1.44 s per TPC-H query, and 0.48 against 0.79 s per TPC-DS query (geometric means of single runs). The profile of both suites was flat:

| Share of the workers' CPU time | % |
|---|---|
| Parquet: Snappy 14, reading and copying 6, decoding and filtering 16 | 36 |
| Aggregations | 16 |
| Threads, messages and files of tasks | 16 |
| Joins, of which builds are 5 | 12 |
| Exchanges | 10 |

Few of their plans were poor, and repairing one moves a geometric mean by about 1%. So 30 short queries were written after patterns that are common in reports and loading jobs,
`benchmarks/queries/patterns.sql`. A third of them did several times the necessary work.

## Rules

The figures are the medians and ranges of three alternating runs of caed4d68 and 9c2bef2b, in milliseconds, at scale factor 10 on 32 idle cores (AMD EPYC, AVX2) with 4 workers of 8 slots. Each is the second execution of its query. The later
commit also has other changes, such as a faster Snappy loop and lower fixed costs, but the patterns that no rule addresses stayed within about 20%. DuckDB ran once.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| `SemiJoinReduction` | `few-totals` | 459 (451 to 489) | 206 (195 to 206) | 416 |
| | `few-distincts` | 335 (332 to 347) | 166 (158 to 183) | 817 |
| | `few-ranks` | 210 (192 to 217) | 116 (113 to 124) | 524 |
| `TopRowThreshold` | `top-rows-joined` | 2,029 (2,027 to 2,558) | 211 (198 to 212) | 739 |
| | `top-wide-rows` | 136 (130 to 137) | 91 (86 to 94) | 64 |
| `DisjunctiveJoins` | `or-join` | 806 (796 to 842) | 77 (74 to 87) | 439 |
| `SingleRowFilters` | `after-subquery` | 149 (143 to 149) | 125 (110 to 129) | 66 |
| `ScanConditions`: order | `late-conjunct` | 302 (279 to 308) | 228 (215 to 248) | 161 |
| `ScanConditions`: ranges. These files are not sorted by date, so nothing is pruned. | `year-filter` | 122 (118 to 125) | 116 (115 to 120) | 50 |
| A semi or anti join tests one pair per row first | `first-row` | 292 (280 to 300) | 223 (210 to 229) | 1,659 |
| Extremes of few groups | `extremes` | 140 (138 to 146) | 94 (92 to 105) | 46 |
| `DecimalLongDivision`, rounding without a branch, `NULLIF` | `decimal-division` | 296 (291 to 297) | 202 (196 to 206) | 150 |
| `CASE` and three-valued logic over whole columns | `buckets` | 161 (154 to 165) | 147 (144 to 150) | 163 |
| | `in-or-in` | 238 (213 to 249) | 223 (221 to 232) | 95 |
| `LIKE` searches a column's bytes at once | feature `like` | 523 (505 to 588) | 409 (405 to 437) | 793 |
| `Md5Kernel`; a factor of 5 was expected | feature `digest` | 275 (271 to 317) | 196 (173 to 203) | 170 |
| `AggregateInputSharing` | TPC-H 11 | 178 (178 to 192) | 141 (135 to 150) | 61 |
| All | 30 patterns, geometric mean | 278 (271 to 284) | 207 (206 to 208) | 228 |
| | Their task time, s | 219 (214 to 229) | 125 (124 to 125) | |
| | TPC-H, geometric mean | 335 (329 to 337) | 291, 305 | 173 |

One TPC-H run has no mean, because query 13 failed; see "Pairs of elements" in `parquet.md`. The rules were written for these patterns, so the patterns no longer show the speed of untuned queries.

The next figures are the workers' CPU-seconds in single warm runs of TPC-DS at scale factor 4, on a machine whose load moved unchanged queries by up to a factor of 2. The suite's geometric mean went from 0.48 to 0.53, which shows nothing either way.

| Change | Query | Before | After |
|---|---|---|---|
| A partial step before a join that only supplies the conditions of `SUM(CASE ...)` | 2; 43; 59 | 1.06; 0.47; 1.46 | 0.31; 0.26; 0.58 |
| `SemiJoinConversion` | 95 | 1.62 | 0.93 |
| `AggregateInputSharing` | 9 | 1.29, in 12 stages | 1.05, in 8 |

`RangeSearch` runs the binary searches of an interval join in lockstep, and the index is sorted in chunks. With 2 million intervals of 40,000 keys on one loaded core, three passes took 179 to 222 CPU nanoseconds per probe row
instead of 407 to 559, and 103 to 118 per build row instead of 121 to 138. The workload `history` showed no gain through the noise, and the feature `range-join`, with 25 intervals, became slower: 114 ms (111 to 121) against 101 (99 to 109).

These were not timed by themselves: `GroupTotals`, one row list per filter, hashed `IN` lists of strings, runtime filters on string keys, string lookups after large joins, and resolving hash collisions before comparing keys.

## Design choices

- **A redundant semi join is optional.** An equality is assumed to keep a tenth of the rows, but `is_open = TRUE` may keep all. So the join is marked `is_redundant`, and the stage planner measures its keys, and then broadcasts them or removes it. A wrong guess only makes one input wait for the other.
- **A threshold, not a sort, moves below left joins.** A sort would break ties by fewer columns, and return other rows. A rank would keep the ties, but gather all of them in one task.
- The rules need 500,000 rows, which the random tests do not have. With their size limits set to 0 in a temporary build, `SqlLogicTest`, `RandomQueryTest` and 51 seeds of `BatchFuzzTest` passed.

## Failed or rejected

| Idea | Outcome |
|---|---|
| A partial step before a join that looks up one string, if the groups are few | `lookup-name` took 302 ms before and after. It is in 9c2bef2b, and was removed. |
| Copying the runs between NULLs in Parquet, instead of moving each value | It still had 1.1% of the samples. |
| A cache of decompressed pages on the workers | It could save the 20% for reading and Snappy, but only when data is read again. Not built. |

## Next

- TPC-H has 135 ms of task time per slot in a query of about 310 ms. The rest is outside the tasks or in idle slots, and tasks also wait for the serial parts of shared join builds: decoding, hashing and strings.
- `above-average` runs at 0.23x DuckDB, because its window has seven partitions. Such a window could be an aggregation and a broadcast join.
- A subquery that is correlated only by equalities still joins its domain twice: `latest-row` has 6 stages, and `three-subqueries` 10.
- Looked-up strings are copied and hashed per row in exchanges, which is a sixth of the workload `history` and a fifth of TPC-DS 23. The multi-stage workloads showed no gain.
