# Earlier figures

These tables were in [Performance](../docs/performance.md), which has the current figures. Their verdicts refer to the targets of their time.

## The nightly job on one machine at the first release

These figures were the starting point of `packed-rows.md`, `broadcast-join-tables.md` and `scan-filters.md`.

The nightly batch at commit f69c034, on 16 cores of an otherwise idle 32-core AMD EPYC virtual machine, with 8 workers of 2
slots and 2 GB. Times are medians and ranges of three alternating runs unless noted, and Keelson's include the client's start and
planning, 0.7 to 1.6 s. Every output equals DuckDB's.

| Measure | Keelson | Compared with | Ratio | Target |
|---|---|---|---|---|
| 100M scans, cold | 16.7 s (16.4 to 16.8) | Spark 4.3: 121.9 s (one run; earlier 114.9 to 128.0) | 7.3x | 5x: met. Goal 12x: **missed** |
| | | DuckDB 1.5.1: 32.7 s (30.8 to 33.1) | 1.96x | Goal 2x: **missed** |
| | | Commit 18ff2ac: 32.5 s (31.5 to 32.5) | 1.9x | |
| 100M scans, second job | 12.8 s (12.0 to 13.8) | | | |
| 2,000 partitions, third job | 23.9 s (22.8 to 24.7) | Spark, cold: 556 s (one run, see below) | 23x | 10x: met, warm against cold |
| 5M scans, fourth job | 2.17 s (2.02 to 2.23) | DuckDB: 2.84 s (2.84 to 3.12) | 1.3x | No slower: met |
| 200M scans, cold (see below) | 48.3 s (42.3 to 48.4) | 20M scans: 9.8 s (9.1 to 12.2) | 4.9x the time | 11x: met |
| 230 MB per worker, in total a fifth of the uncompressed input, cold; with the JVM options of a later commit | 44.7 s (43.1 to 44.7) | 16.7 s with 2 GB | 2.7x the time | 2x: **missed** |
| The same total in 2 workers of 8 slots, cold, one run | 31.9 s | 18.4 s with 8 GB each | 1.7x the time | |

Spark's 2,000-partition run and the 20M and 200M runs used the two halves of another such machine at the same time, a few commits earlier,
which slowed both. Spark took 424 s in an earlier run. Start-up dominates a cold 20M run; task-seconds grew 6.5x. DuckDB has taken
19 to 25 s on other machines of this size, against which the cold ratio is 1.1x to 1.5x. `journal/low-memory.md` has the profiles
of the 230 MB runs, in which garbage collection is the largest cost.

```sh
export GALVOR_DIRECTORY=... SPARK_RUNNER=...   # without arguments, the script describes these
benchmarks/compare-engines DATA nightly-100000000 prepare keelson:2 partitions:2000 duckdb spark memory:230m keelson:1
```

### Distance from the roofline

The estimated roofline is 0.7 microseconds per scan, or 4.5 s, for the whole job. Tasks take 1.6 microseconds per scan warm and 2.0 cold;
the wall times are 2.8 and 3.7 times the roofline. One profiled cluster, at a slightly earlier commit:

| Phase | Cold, s | Second job, s | Nanoseconds per scan, second job | Largest cost |
|---|---|---|---|---|
| Scan, and shuffle by scan | 3.4 | 2.5 | 340 | Snappy; scattering and packing rows |
| Deduplicate, and shuffle by shipment | 2.7 | 1.9 | 290 | Unpacking, copying and packing rows |
| Window and two partial aggregations | 2.7 | 2.2 | 340 | Gathers after the sort |
| Joins and the aggregation by shipment | 2.5 | 2.1 | 310 | Every worker builds a table of 5.7M rows while its other slot waits, about 0.6 s |
| The other 34 stages | 3.6 | 3.0 | About 300 | Small stages in sequence |

No method has over 6% of the samples. Writing and reading exchanges has 31%, and Parquet input 15%. A scan allocates about 1.8 KB of
column arrays. A cold job also spent 63 CPU-seconds in the JVMs' compilers.

## One machine

The nightly batch over 100M scans at commit 15acd81a, on 16 cores of an otherwise idle 32-core AMD EPYC virtual machine, with 8 workers of 2
slots and 2 GB. Times are medians and ranges of three runs that alternate with f316c2a and DuckDB 1.5.1. They include the client's start and
planning, 0.6 to 2 s. Every output equals DuckDB's, which took 28.4 s (28.1 to 31.2).

| Measure | Keelson | f316c2a | Ratio | Target |
|---|---|---|---|---|
| Cold | 14.1 s (13.3 to 14.2) | 16.3 s (14.9 to 17.3) | 1.16x; 2.0x DuckDB | 1.5x; 2.7x: **missed** |
| Second job | 8.7 s (8.6 to 8.8) | 12.3 s (10.7 to 12.5) | 1.42x; 3.3x DuckDB | 1.5x; 3.6x: **missed** |
| Its task time per scan, microseconds | 1.03 (1.02 to 1.04) | 1.53 (1.33 to 1.60) | 1.49x | 1.0: **missed** |
| 2,000 partitions, third job | 19.0 s (18.0 to 19.1) | | 2.2x the second job | 1.4x: **missed** |
| 230 MB per worker, in total a fifth of the uncompressed input, cold; on another such machine | 28.6 s (28.1 to 28.7) | 45.2 s (43.3 to 49.0) | 2.03x the cold job | 2x: **missed** |

Spark 4.3 took 115 to 128 s cold, and 424 to 556 s with 2,000 partitions, on such machines; it was not run beside this commit. DuckDB has taken
19 to 25 s on other machines of this size.

```sh
export GALVOR_DIRECTORY=... SPARK_RUNNER=...   # without arguments, the script describes these
benchmarks/compare-engines DATA nightly-100000000 prepare keelson:2 partitions:2000 duckdb spark memory:230m keelson:1
```

The estimated roofline is 0.7 microseconds per scan, or 4.5 s for the job. Warm tasks take 1.5 times that, and the wall time 1.9 times.
`journal/packed-rows.md` has the rooflines of the exchange, deduplication and window phases.

### Other workloads

`benchmarks/workloads` at commit f69c034, in seconds. The last two columns are one run each on 12 cores of a loaded machine, where Spark had 6 executors of 3 GB.

| Workload | Keelson, cold | Keelson, second job | DuckDB | Loaded: Keelson, cold | Loaded: Spark, cold |
|---|---|---|---|---|---|
| `deep`: 12 rounds of PageRank | 5.1 (4.8 to 5.2) | 2.7 (2.7 to 3.1) | 5.4 (4.8 to 5.8) | 15.2 | 105.0 |
| `hot-key`: one key has 60% of a join's rows | **5.7** (5.2 to 5.9) | 3.2 (3.1 to 4.0) | 3.2 (3.1 to 3.5) | 7.6 | 72.1 |
| `strings` (one run each, at earlier commits) | **13.6** | 10.3 | 10.9 | 17.9 | 102.1 |

Bold figures are slower than DuckDB.

## Breadth

`benchmarks/query-run` at commit 4b33786, on an otherwise idle 32-core AMD EPYC virtual machine. Keelson has 4 workers of 8 slots and
8 GB. Spark 4.3 runs in local mode with 32 GB, column statistics and the settings in `benchmarks/queries/SparkStatements.java`.
DuckDB is 1.5.6. All read the same Snappy Parquet files. The engines alternate, each time is the median of three runs without a
warm-up, and all results are equal. Keelson's times include submission, planning and reading the result.

| Measure | Keelson | DuckDB | Spark | Target |
|---|---|---|---|---|
| TPC-H, scale factor 30, geometric mean | 0.82 s | 0.45 s | 3.44 s | 3x Spark: met, 4.2x. No query slower: met, at least 1.3x. The goal of 2x DuckDB is **missed**: 0.55x. |
| 43 features, scale factor 10, geometric mean | 0.35 s | 0.31 s | 1.74 s | 2x Spark: 4.9x; **missed** by 6 features |
| The same, scale factor 0.1 | 0.087 s | 0.022 s | 0.238 s | 2.7x; **missed** by 8. No job takes less than about 50 ms. |

```sh
export SPARK_HOME=...   # has jars/
keelson cluster start --cluster C --workers 4 --slots 8 --memory 8g
benchmarks/query-run --cluster C --data tpch30 --scale 30 --warmups 0 --spark benchmarks/queries/spark-session
benchmarks/query-run ... --data tpch10 --scale 10 --file benchmarks/queries/features.sql
benchmarks/query-run ... --data tpcds10 --scale 10 --tpcds spark-sql_2.13-4.3.0-tests.jar   # from Maven
```

TPC-H, in seconds:

| Query | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Keelson | 1.31 | 0.62 | 1.24 | 0.78 | 1.45 | 0.48 | 1.22 | 1.09 | 1.67 | 1.23 | 0.28 |
| DuckDB | 0.73 | 0.27 | 0.57 | 0.31 | 0.49 | 0.18 | 0.48 | 0.61 | 1.40 | 0.47 | 0.15 |
| Spark | 16.94 | 4.63 | 4.43 | 2.27 | 8.61 | 0.63 | 3.07 | 3.09 | 9.31 | 4.40 | 0.94 |

| Query | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Keelson | 0.61 | 0.72 | 0.52 | 0.61 | 0.53 | 0.78 | 1.38 | 0.57 | 0.84 | 1.97 | 0.39 |
| DuckDB | 0.30 | 0.89 | 0.33 | 0.31 | 0.32 | 0.44 | 0.83 | 0.39 | 0.41 | 1.74 | 0.30 |
| Spark | 1.48 | 5.81 | 2.23 | 3.25 | 2.37 | 1.51 | 14.25 | 1.50 | 2.48 | 13.25 | 2.54 |

Features, in milliseconds. A ratio is Spark's time over Keelson's, and bold if below 2.

| Feature | Scale 10: Keelson | DuckDB | Spark | Ratio | Scale 0.1: Keelson | DuckDB | Spark | Ratio |
|---|---|---|---|---|---|---|---|---|
| inner-join | 745 | 333 | 3871 | 5.1 | 186 | 21 | 430 | 2.3 |
| left-join | 295 | 174 | 1436 | 4.8 | 100 | 12 | 267 | 2.6 |
| full-join | 329 | 164 | 2118 | 6.4 | 153 | 15 | 313 | 2.0 |
| semi-join | 313 | 372 | 2223 | 7.1 | 120 | 28 | 239 | **1.9** |
| anti-join | 268 | 346 | 1195 | 4.4 | 108 | 23 | 216 | 2.0 |
| not-in | 279 | 52 | 734 | 2.6 | 120 | 10 | 155 | **1.2** |
| range-join | 893 | 703 | 1287 | **1.4** | 138 | 51 | 285 | 2.0 |
| string-join | 131 | 85 | 405 | 3.0 | 63 | 7 | 189 | 3.0 |
| scalar-subquery | 564 | 273 | 2922 | 5.1 | 83 | 14 | 331 | 3.9 |
| union | 396 | 446 | 5026 | 12.6 | 105 | 18 | 266 | 2.5 |
| intersect | 968 | 543 | 4533 | 4.6 | 174 | 43 | 501 | 2.8 |
| except-all | 213 | 499 | 1342 | 6.3 | 80 | 29 | 204 | 2.5 |
| group-by | 363 | 450 | 5133 | 14.1 | 80 | 15 | 300 | 3.7 |
| rollup | 293 | 409 | 5109 | 17.4 | 108 | 32 | 494 | 4.5 |
| cube | 273 | 288 | 2895 | 10.6 | 103 | 40 | 583 | 5.6 |
| count-distinct | 334 | 485 | 4597 | 13.7 | 110 | 30 | 322 | 2.9 |
| several-distincts | 564 | 267 | 3471 | 6.1 | 83 | 20 | 364 | 4.3 |
| median | 548 | 340 | 14412 | 26.2 | 77 | 11 | 533 | 6.9 |
| max-by | 370 | 105 | 438 | **1.1** | 90 | 11 | 188 | 2.0 |
| statistics | 373 | 136 | 2129 | 5.7 | 83 | 14 | 350 | 4.2 |
| string-agg | 448 | 213 | 1703 | 3.8 | 89 | 14 | 244 | 2.7 |
| ranking | 153 | 489 | 1578 | 10.3 | 66 | 21 | 298 | 4.5 |
| top-n | 197 | 246 | 1711 | 8.6 | 98 | 13 | 267 | 2.7 |
| lag | 196 | 511 | 1802 | 9.1 | 61 | 30 | 246 | 4.0 |
| rows-frame | 411 | 1009 | 3324 | 8.0 | 104 | 45 | 353 | 3.3 |
| range-frame | 392 | 701 | 1776 | 4.5 | 91 | 28 | 271 | 2.9 |
| global-window | 1444 | 2829 | 17897 | 12.3 | 71 | 40 | 247 | 3.4 |
| order-limit | 406 | 223 | 956 | 2.3 | 68 | 22 | 150 | 2.2 |
| order-offset | 342 | 213 | 3234 | 9.4 | 58 | 16 | 164 | 2.8 |
| limit | 88 | 11 | 149 | **1.6** | 52 | 7 | 96 | **1.8** |
| strings | 544 | 657 | 2609 | 4.7 | 85 | 62 | 252 | 2.9 |
| like | 611 | 874 | 2472 | 4.0 | 78 | 72 | 256 | 3.2 |
| regexp | 682 | 559 | 2438 | 3.5 | 112 | 61 | 337 | 3.0 |
| casts | 200 | 108 | 805 | 4.0 | 67 | 12 | 156 | 2.3 |
| digest | 337 | 182 | 566 | **1.6** | 61 | 21 | 132 | 2.1 |
| math | 315 | 175 | 737 | 2.3 | 62 | 16 | 122 | **1.9** |
| dates | 446 | 276 | 424 | **0.9** | 65 | 23 | 119 | **1.8** |
| date-format | 142 | 86 | 390 | 2.7 | 48 | 10 | 137 | 2.8 |
| time-zone | 101 | 252 | 229 | 2.2 | 52 | 27 | 93 | **1.7** |
| json | 703 | 427 | 6410 | 9.1 | 89 | 44 | 320 | 3.5 |
| decimal-38 | 218 | 529 | 1035 | 4.7 | 81 | 45 | 134 | **1.6** |
| unnest | 760 | 3635 | 1176 | **1.5** | 113 | 110 | 161 | **1.4** |
| arrays | 320 | 451 | 1861 | 5.8 | 96 | 12 | 194 | 2.0 |

Java functions were timed separately, on 4 cores of a 32-core virtual machine while other programs loaded it, with one worker of 4 slots
and 4 GB. DuckDB runs built-in equivalents on the same cores. Each time is the median of three runs after one warm-up
(`--file benchmarks/queries/features.sql --queries java-scalar,java-table,java-aggregate`).

| Feature | Scale 10: Keelson | DuckDB | Scale 0.1: Keelson | DuckDB |
|---|---|---|---|---|
| java-scalar | 1057 | 485 | 117 | 11 |
| java-table | 5400 | 1230 | 153 | 20 |
| java-aggregate | 987 | 630 | 99 | 5 |

## Streams

Kafka to PostgreSQL at commit 665a7a3, on 4 worker cores of an otherwise idle 32-core AMD EPYC virtual machine that ran four such
benchmarks at once, with 1 s checkpoints. Figures are medians of three runs that alternate with Flink 2.2.1, and every result was verified.

| Thousands of events per CPU-second | Keelson | Flink SQL | DataStream | Target |
|---|---|---|---|---|
| Depot totals, 30M events, cold | 1,377 | 309: 4.5x | 564: 2.4x | 3x SQL: met |
| Second job | 2,082 | 422: 4.9x | 879: 2.4x | Met |
| Deduplicated totals, 15M events, cold | 612 | 104: 5.9x | 228: 2.7x | 6x SQL: **missed** |
| Second job | 993 | 120: 8.2x | 297: 3.3x | Met |

Keelson's time includes the job's start, and Flink's does not. Compilation is a quarter of the cold job's CPU time. Fetching and decoding
alone take 0.33 microseconds per event, against 0.48 for the warm totals and 1.0 with deduplication.

| Operator | 200,000 orders, s | Flink SQL | 2M orders, s | Flink SQL | Ratio | Ratio of CPU time |
|---|---|---|---|---|---|---|
| `TUMBLE` | 0.3 | 1.0 | 1.0 | 3.7 | 3.7x | 4.4x |
| `HOP` | 0.4 | 1.0 | 1.5 | 3.5 | 2.3x | 2.2x |
| `SESSION` | 0.3 | 1.2 | 1.0 | 4.0 | 4.0x | 4.5x |
| Deduplication | 0.4 | 1.1 | 1.1 | 4.4 | 4.0x | 4.7x |
| Top-N | 0.3 | 1.2 | 0.8 | 3.2 | 4.0x | 4.2x |
| Top-N of totals | 0.4 | 1.1 | 0.8 | 6.6 | 8.3x | 8.2x |
| Two levels of aggregation | 0.4 | 1.1 | 0.8 | 3.0 | 3.8x | 4.5x |
| Inner join | 0.4 | 1.7 | 1.9 | 8.9 | 4.7x | 5.2x |
| Left join | 0.3 | 1.8 | 1.6 | 8.2 | 5.1x | 6.4x |
| Interval join | 0.6 | 1.5 | 2.4 | 13.7 | 5.7x | 6.7x |
| Join with a bounded table | 0.4 | 1.1 | 0.7 | 3.5 | 5.0x | 14x |

Each meets the target of 2x. Both engines run the same SQL on warm JVMs, and their results equal the batch result. Flink runs in one
process with heap state, mini-batches and, for deduplication and stream joins, its state changelog. Its cheapest query takes 10 CPU-seconds
and Keelson's 0.9, so much of each ratio comes from reading JSON.

| Lag at 300,000 events/s | Measured | Target |
|---|---|---|
| p99 at a 200 ms interval | 0.147 to 0.151 s | One interval: met |
| p99 at a 2 s interval, beside the 100M batch, all on 12 cores of a shared machine; one run | 1.54 s | Met |
| Greatest, after a worker kill; a leader kill; a 20 s pause; an earlier commit | 1.0 s; 2.0 s; 6.4 s | 4 s; 6 s; 8 s: met |
| Greatest, after a worker kill with 0.8 GiB of state, at 263,000 events/s; one run | 1.15 s | 4 s: met |
| p99 by minute, while state grows to 3.2 GiB on one 320 MB worker, evicted from the page cache; one run | 0.43 to 1.24 s | Holds the rate: met |

```sh
benchmarks/stream-run --backlog 15000000 --deduplicate --worker-cpus 0-3
benchmarks/stream-run --checkpoint-millis 200 --worker-cpus 0-3
FLINK_JARS=DIR benchmarks/stream-operators --worker-cpus 0-3 --peer-command 'exec taskset -c 0-3 benchmarks/flink/run-sql'
```

## File formats

Seconds to write the Galvor `scans` table (11 columns) from Parquet, and to read it back with `MAX` of every column. Each engine had four pinned
cores of a shared host with a load average of 80 to 180, at different times, and wrote to a tmpfs; treat ratios under 1.5 as ties. Keelson is a warm
cluster of two workers, timed from submission to result. Keelson and DuckDB 1.5.1 show the median of three runs, and Spark 4.3 (`local[4]`) its best.

| Write / read | Keelson, 100,000 rows | DuckDB | Spark | Keelson, 5M rows | DuckDB | Spark |
|---|---|---|---|---|---|---|
| Parquet, zstd | 0.18 / 0.11 | 0.16 / 0.02 | 0.31 / 0.20 | 0.91 / 0.41 | 1.41 / 0.22 | 2.70 / 0.88 |
| Delta | 0.19 / 0.12 | | | 0.68 / 0.34 | | |
| Delta on MinIO | 0.39 / 0.20 | | | 1.56 / 0.54 | | |
| CSV | 0.12 / 0.11 | 0.13 / 0.08 | 0.27 / 0.25 | 1.02 / 1.15 | 1.53 / 1.07 | 3.08 / 3.43 |
| CSV on MinIO | - / 0.15 | | | - / 1.35 | | |
| CSV, gzip | 0.31 / 0.20 | 0.87 / 0.10 | 0.77 / 0.35 | 2.48 / 1.24 | 13.9 / 3.44 | 15.1 / 5.25 |
| CSV, zstd | 0.14 / 0.15 | 0.16 / 0.09 | | 1.29 / 0.74 | 2.69 / 1.37 | |
| JSON Lines | 0.15 / 0.13 | 0.08 / 0.11 | 0.27 / 0.26 | 0.88 / 0.66 | 1.62 / 1.06 | 3.51 / 5.14 |
| JSON Lines, gzip | 0.38 / 0.24 | 1.19 / 0.18 | 0.74 / 0.38 | 3.56 / 1.54 | 18.9 / 2.43 | 14.0 / 6.98 |

Keelson writes gzip at level 1, so its files are 13% (CSV) and 27% (JSON) larger than DuckDB's. A job costs about 0.1 s whatever it reads, which is half
of the gap on Parquet reads. The peers were not timed on Delta or S3. `journal/formats.md` has the CPU cost per row.

After 1,296,000 stream commits, a month at a 2 s interval, a Delta table of 130 million rows (1 GB) had 88 live files and 1,049 log files. Planning a read
took 39 ms and scanning it on one thread 1.7 s. The commits ran back to back on a tmpfs, with a retention of 1 s (`DeltaHistoryBenchmark DIRECTORY 1296000`).

## 60 machines

The [night run](../docs/night-run.md) over 600M scans with adaptive partitions, on the machines of the next section: 60 workers and 8 storage nodes. The two commits
alternated on the same machines and input, with the seeds 1, 2 and 3. In every run the stream's totals were exact, the invoice totals agreed with the input, and the
digests were equal with and without faults.

| Seconds | 15acd81a | f316c2a | Ratio of medians |
|---|---|---|---|
| First job, cold, without the stream | 98.5, 101.0, 94.3 | 115.8, 120.2, 115.4 | 1.18x |
| T, without faults | 87.7, 83.6, 83.6 | 97.0, 101.0, 98.9 | 1.18x |
| With the fault schedule | 102.6, 99.1, 98.5 | 120.4, 111.6, 114.7 | 1.16x |
| Recomputed task time | 408, 233, 360 | 300, 162, 232 | |
| Stream lag p99, without faults | 1.01, 1.09, 1.10 | 1.02, 0.88, 1.14 | |
| Stream lag p99, with faults | 2.67, **5.80**, 2.08 | 2.38, 4.05, 2.56 | |
| Small job latency p95, without faults | 0.54, 0.43, 0.45 | 0.18, 0.37, 0.42 | |
| Small job latency p95, with faults | 0.16, 0.38, 0.23 | 0.30, 0.41, 0.17 | |

The runs with faults meet their bound of 1.1 T + 12 s. The bold lag misses its bound of 3 s. The median small job took about 0.1 s with both commits.
T is 1.7 times the roofline of 49 s.

## Separate machines

The [night run](../docs/night-run.md) with the scripts in `benchmarks/cluster`. Each figure is **one run** on a warm cluster. Workers are
one-core virtual machines with 4 GiB and `--memory 2g`; the 1,000 workers share 500 of them, with 1.5 GB each. Their network is tunnelled: about 80 MB/s
and 0.85 ms per request per machine, paid in that core's time, and processors differ by up to 2x. Storage is MinIO without parity on two-core
machines; eight of them served about 770 MB/s and accepted about 390 MB/s. The input is zstd Parquet, 40 bytes per scan, so 6 billion scans are
about 240 GB where Snappy would give 400 GB.

| | 60 workers | 600 workers | 1,000 workers |
|---|---|---|---|
| Commit | f69c034 | ce982b9 | ce982b9 |
| Scans; partitions | 600M; adaptive | 6 billion; 2,000 | 600M; adaptive |
| Storage nodes; cores per master | 8; 2 | 80; 4 | 80; 4 |
| First job, cold, without the stream | 112.3 s | 199.7 s | 130.8 s |
| T, without faults | 88.6 s | 143.4 s | 78.4 s |
| With the fault schedule | 96.3 s | 185.6 s | 112.0 s |
| Bound, 1.3 T + 35 s | 150 s: met | 221 s: met | 137 s: met |
| Recomputed task-seconds, of all | 287 of 2,730 | 2,340 of 35,432 | 13 of 3,768 |
| Stream lag p99 at a 2 s interval, without; with faults | 1.01 s; 2.4 s | 1.09 s; **12.2 s** | **3.2 s**; **11.5 s** |
| Small job latency p95, without; with faults | 0.52 s; 0.69 s | 0.32 s; **5.2 s** | 0.23 s; **4.9 s** |
| Leader cores, without; with faults | 0.4; 0.5 | 0.6; 1.0 | 0.7; 1.2 |
| Roofline; T against it | 49 s; 1.8x | 66 s; 2.2x: met | 68 s; 1.2x |

Bold figures miss their targets. The stream's totals were exact in every run, and its median lag was under 1 s. The batch's digests were equal
with and without faults, and its totals agreed with the input. At 60 and 600 workers, DuckDB also recomputed a sample of invoices. Leader CPU includes up to
100 fault injectors that poll each second.

- **Failover** causes the misses with faults. At 600 workers the new leader was elected in 2.3 s, but needed 6.8 s more before it served anything, and its
  first publish took 2.3 s. From f69c034, followers keep the plans of running jobs parsed, and at 60 workers the new leader served after 0.2 s; larger clusters are not measured with it.
- **Stream lag** without faults exceeded the interval at 1,000 workers in the stream's first four checkpoints only.
- **Spark 4.3** took 505.7 s on the same 60 machines, storage and data as commit 99ae03e, which took 117.7 s cold and 94.6 s warm beside the stream: 4.3x and 5.3x. The 5x target
  is **missed** cold against cold. The scan, which the store limits, takes 45 of the 118 s. Both outputs were equal. Spark's broadcast of `lane_days` runs out of memory
  there, so that join was shuffled.
- **Throughput per worker** at 600 is 62% of that at 60; the target is 60%.
- **The roofline** is the sum of reading the input at the store's rate, sending the shuffled bytes, one request per pair of workers and shuffle, and 0.7
  microseconds per scan: 31 + 9 + 2 + 7 s at 60 workers, 31 + 9 + 19 + 7 s at 600, and 3 + 1 + 63 + 1 s at 1,000. At 600 the scan takes 40 s, the three largest
  shuffles 11 s each, and the 15 nearly empty stages 10 s in all.

## Faults on one machine

```sh
benchmarks/night-run --scans 100000000 --workers 8 --slots 1 --memory 1536m --seed 3
benchmarks/night-run --workers 8 --slots 1 --memory 1g --events-per-second 0 --faults RACK_PAUSE --seed 1
```

Eight workers, each its own rack, on a shared host whose speed varied threefold between runs. Every output was verified.

| Fault | Scans, cores | Without; with the fault | Recomputed share of task-seconds |
|---|---|---|---|
| The whole schedule, beside the stream | 100M, 8 | 21.8 s; 32.3 s | 10.4% |
| The whole schedule, beside the stream | 20M, 4 | 37.1 s; 44.3 s | 0.5% |
| A rack pauses for 20 s, three runs | 20M, 4 | 18.7 s; 26.1 s. 30.7 s; 16.4 s. 8.9 s; 10.4 s | 1.7%, 1.8%, 1.5% |
| One worker is lost at 75%, three runs | 20M, 4 | 11.1 s; 11.1 s. 32.0 s; 17.9 s. 22.8 s; 25.1 s | 4.7%, 0.2%, 1.8% |

No attempt failed during a rack pause. With the whole schedule, the small jobs' p95 latency rose from 0.26 to 1.65 s and from 0.41
to 1.12 s, which misses the bound of twice the healthy latency; with a rack pause or a lost worker alone it stayed within it. Each p95 is
the slowest of fewer than ten jobs. In the 100M run without faults, the producer reached only 224,000 events/s.

## 600 workers on one machine

```sh
benchmarks/night-run --scans 100000000 --workers 600 --slots 1 --memory 176m -D batch.shuffle.partitions=2000
```

One run at commit 688ddae on 32 virtual cores and 125 GiB, which also hold the masters, Kafka, PostgreSQL and the files. The first, cold job took
317.8 s beside other work. Digests were equal with and without faults, and the stream's totals were exact.

| | Without faults | With faults |
|---|---|---|
| Batch wall time | 118.7 s | 169.2 s; the bound is 189 s |
| Recomputed task-seconds, of all | 0 of 10,445 | 154 of 5,681 |
| Stream lag p50; p99, at a 2 s interval | 0.6 s; **4.5 s** | 0.9 s; **28 s** |
| Small job latency p95 | 0.93 s | **2.65 s** |
| Leader cores | 0.4 | 0.6 |

- **Bold** figures miss their targets.
- **The roofline** for the rows alone is 0.7 microseconds per scan, or 2.2 s on 32 cores, so the job takes 54 times as long.
  This setup tests correctness at 600 processes, not speed. In a profile at 45e56d6, shuffle connections took 42% of the workers' CPU time, event loops 19%,
  the compiler 11%, heartbeats and control messages 7% and garbage collection 6%. Most of it is paid per pair of workers.
- **Memory**, in that earlier run: the machine used about 85 GB. 95% of the workers peaked at 171 MiB or less, of which 47 MiB are shared files. A few
  reached 184 MiB, **above** `--memory`. `journal/packed-cluster.md` has the details.

## 50,000 maps

```sh
keelson cluster start --cluster DIR --workers 8 --slots 2 --memory 1g
keelson run --cluster DIR -D data=/tmp/events benchmarks/many-maps/generate.sql
keelson run --cluster DIR -D data=/tmp/events benchmarks/many-maps/job.sql
```

50,000 maps each read one Parquet file of 2,048 rows, and 2,000 reducers compute a window over all 102.4M rows. The result equals
DuckDB's. These are single runs on 20 cores shared with other work, without faults.

| Measure | Value |
|---|---|
| Job time: first run; second run | 23.6 s; 15.7 s |
| Submission, which reads 50,000 footers | 2.2 s; 1.1 s |
| Task time of the second run: maps; reducers | 52.9 s (1.06 ms each); 30.4 s |
| Shuffled data | 820 MiB, 8.4 bytes per row |
| CPU time of all three masters in the second run | 13 s |
| Peak resident size of a master | 498 MiB |

The tasks alone would fill the 16 slots for 5.3 s, so the second run takes 2.9 times that bound.

## Simulated scale

`SchedulerBenchmark` in `master`'s tests, counting the state machines' time only.

| Case | Task events per CPU-second | Heap, with the simulated workers | Messages/s | Failover |
|---|---|---|---|---|
| 1,000 workers, 300,000 maps, 2,000 reducers | 181,000 to 446,000 | 148 MB | 1,858 | Election plus 0.3 to 0.6 s |
| 10,000 workers, the same stage | 161,000 | 175 MB | 13,450 | Election plus 0.3 s |
| 1,000 workers, 100 jobs | 82,000 | | 6,137 | |

## Extrapolation to 40 TB

**Not measured.** This scales the 600-worker run by 100, to 600 billion scans, on the same machines and store.

| Quantity | Estimate | Basis |
|---|---|---|
| T | 3 to 5 hours | The scan (40 s), the other task time (24 s per worker) and the shuffled bytes (9 s) grow 100-fold to 2 hours; spilling adds the rest. Request costs stay. |
| Maps | 150,000 | 4M scans each. The leader handles 300,000 in simulation, and 50,000 real ones. |
| Spilling | Every large reducer | With 2,000 partitions a reducer has 300M rows, about 6 GB encoded. [One machine](#one-machine) has the cost of small workers. |
| Local disk | About 100 GB per worker, plus spills | The run wrote 580 GB of exchanges, and they stay until a lineage checkpoint covers them or the disks fill. The test machines have 24 GB, so they could not run it. |
