# String queries, and the fixed time of one machine

## The problem

Twenty queries over a generated web log ran at 0.6x DuckDB, and the target is 1.0x. They count, group, filter by `LIKE` and select top rows, on URLs and on Cyrillic text.
A profile of each query, with the page cache on, gave these mean shares: UTF-8 validation 8%, the decoding of plain byte arrays 9%, the collector 6%, and the exchanges' hash 2%.

The slowest query against DuckDB was `SELECT *` with a `LIKE` and `ORDER BY ... LIMIT 10`. The plan was to sort file positions and then fetch those rows.
The profile showed a simpler cause: the scan never applied the `LIKE`, because an invalid pattern can fail, and so it decoded every column of every row.

## The changes

CPU-seconds over 12M rows on six cores of a loaded Xeon, as the lower of two runs that alternated between the builds. The newer build ran under a profiler, which cost about 12%.

| Change | Query | Before | After |
|---|---|---|---|
| A scan applies a `LIKE` whose pattern is a valid literal. A sort with a limit offers its threshold after 16 surplus rows instead of 2,048. | Top rows of all columns | 11.5 | 4.3 |
| | Minimum of strings after two patterns | 3.5 | 2.8 |
| The validator checks eight bytes at a time, for all lengths of sequences | Top Cyrillic phrases; the validator alone | 0.27 | 0.03 |
| The decoder loads the bytes 2 KB ahead, because each string's position depends on the previous length | Count of a pattern; that loop alone | 0.48 | 0.27 |
| `LENGTH` tests a whole column for ASCII | Mean length of URLs | 2.8 | 2.2 |
| Buckets and duplicate filters hash 16 bytes per multiplication | Top URLs | 8.1 | 7.7 |

Only hashes that stay within one operator changed. Exchanges, sub-partitions, the planner's samples and stored state must agree on theirs, and it is 4% of the heaviest query.

## Results

An AMD EPYC ran the queries over 20M rows on 8 cores, with one worker and DuckDB alternately. TPC-H at scale 10 ran on 8 other cores at the same time, and the nightly job on the remaining 16.
TPC-H on 32 cores had the machine to itself. The commits alternated three times, and all rows equal DuckDB's. Only the newer commit has the page cache, so these gains include its own.

| DuckDB's time over Keelson's, geometric mean | f8fc715c | 8bd4f03b | Target |
|---|---|---|---|
| String queries, third execution | 0.64, 0.62, 0.63 | 0.75, 0.69, 0.70 | 1.0: **missed** |
| TPC-H on 8 cores, fourth execution | 0.98, 0.99, 0.98 | 1.48, 1.44, 1.47 | 2.0: **missed** |
| TPC-H on 32 cores with one worker | Not run | 0.78, 0.78, 0.81 | 1.0: **missed** |

The count of a pattern, the minimum after two patterns and the mean length are now level with DuckDB or faster. The miss has two parts. The four smallest queries take 30 to 110 ms against 10 to 40 ms.
And groups of long strings still take 1.3 to 2.5 times as long: a key is copied into the partial table, out of it, into partitions, into a block, into buckets and into the final table.

## Fixed time

At scale 3 on six loaded cores, a stage of one 2 ms task took 8 to 12 ms, and about 5 ms passed between stages. No timer was found on that path.
Methods in C1 had 16% of the worker's samples after four executions of every query, because methods that run once per batch are optimized [late](jvm-settings.md).

| TPC-H on 32 cores, geometric mean in ms | Runs |
|---|---|
| The late thresholds, alternating with DuckDB | 225, 244, 228 |
| **The JVM's default thresholds (chosen from 16 slots)**, without DuckDB and without a comparison of the rows | 207, 212, 199 |
| DuckDB | 175, 190, 185 |

That is 1.10x, and about 0.89x DuckDB. The two rows also differ in whether DuckDB ran between the queries, so part of the gain may be from that. The limit of 16 slots is reasoned and not measured:
the further compilation cost a worker of two slots 3 to 5 CPU-seconds in its first job.

A local cluster now has one worker by default. [page-cache.md](page-cache.md) measured 1.18x for that on TPC-H. A command that sets a size per worker or a rack count still gets four workers,
because its sizes were chosen for them.

## What is left

1. Measure the default thresholds with DuckDB between the queries, and with 8 slots.
2. Trace a one-task stage on an idle machine. Then run a tiny final stage in the last task of the stage before it, and let tasks decode their first rows while they wait for a join table.
3. Keep concatenated keys and their hashes from the partial step to the final one. Their tables' doubling byte arrays also cause most of the collector's 12% in those queries.
4. A plain string column is copied out of its cached page and validated at each use. The page could record that it is valid.
5. The training run for the start-up caches may not reach the packed sums, which has not been checked.
6. Trino has not been added to the comparison.
