# Figures of releases 272d3c3b and 6661d097

The targets here are those of that time. [Performance](../docs/performance.md) has the current figures and targets.

## Cost of the correctness fixes

A stream into Kafka has about 20 ms more lag and uses 16% more worker CPU. No other cost exceeds the variation between runs at these sizes.

| Measure | Commit | Result | 272d3c3b |
|---|---|---|---|
| Nightly batch beside the stream, warm, s | c5a365d5 | 3.90 (3.84 to 3.92) | 3.75 (3.65 to 4.27) |
| With the fault schedule | c5a365d5 | 8.12 (8.03 to 8.75) | 8.25 (7.81 to 8.84) |
| Stream lag p99 at 300,000 events/s, s | c5a365d5 | 0.88 (0.81 to 0.92) | 1.03 (0.91 to 1.14) |
| With the fault schedule | c5a365d5 | 2.12 (2.10 to 2.36) | 2.10 (1.91 to 2.61) |
| With a Kafka sink, without faults | c5a365d5 | 0.392 (0.387 to 0.394) | 0.371 (0.369 to 0.378) |
| Worker cores with a Kafka sink | c5a365d5 | 0.93 (0.92 to 0.94) | 0.80 (0.80 to 0.82) |
| Deduplicated totals, second job, thousands of events per CPU-second | 407a589b | 1,295 (1,142 to 1,299) | 1,367 (1,213 to 1,388) |
| TPC-H at scale factor 10, geometric mean, ms | 407a589b | 339 (326 to 344) | 338 (318 to 559) |

```sh
benchmarks/night-run --scans 30000000 --oracle
benchmarks/stream-run --kafka-sink --seconds 20 --report-seconds 20
benchmarks/stream-run --backlog 15000000 --deduplicate --worker-cpus 0-3
benchmarks/query-run --cluster C --data tpch10 --scale 10 --warmups 0 --no-duckdb   # the cluster of "Breadth"; rows are not compared
```

## One machine

The nightly batch over 100M scans at commit 4a35be17, on 16 cores, with 8 workers of 2 slots and 2 GB. Keelson's times include the client's start and planning,
0.6 to 1.6 s. Beside it, Spark 4.3 took 155.5 s cold (138.1 to 159.5), and DuckDB 1.5.1 took 35.0 s (34.3 to 56.0).

| Measure | Keelson | f316c2a | Ratio | Target |
|---|---|---|---|---|
| Cold | 13.5 s (11.2 to 15.2) | 19.0 s (16.4 to 22.6) | 1.41x; 11.5x Spark; 2.6x DuckDB | 1.5x; 12x; 2.7x: **MISSED** |
| Warm: the second job | 9.5 s (9.0 to 11.3) | 14.2 s (13.1 to 16.0) | 1.49x; 3.7x DuckDB | 1.5x: **MISSED**. 3.6x: met |
| Its task time per scan, microseconds | 1.16 (1.09 to 1.38) | 1.84 (1.67 to 2.06) | 1.58x | 1.0: **MISSED** |
| 230 MB per worker, in total a fifth of the uncompressed input; cold | 29.8 s (29.6 to 34.3) | 52.7 s, one run | 2.2x the cold time | 2x: **MISSED** |
| Peak local disk, bytes per scan, in [earlier runs](low-memory.md#after-packed-rows) | 48; 73 to 77 with 230 MB | | | 45: **MISSED** |

The host was shared and its speed drifted, so the ranges are wider than the distance to most targets. It was also slow: on other such machines, f316c2a took 16.3 s cold,
Spark 115 to 128 s, and DuckDB 19 to 33 s. [engine-comparison.md](engine-comparison.md) has every run.

The estimated roofline is 0.7 microseconds per scan, or 4.5 s for the job. Warm tasks take 1.7 times that, and the wall time 2.1 times.
[packed-rows.md](packed-rows.md) has the rooflines of the exchange, deduplication and window phases.

```sh
export GALVOR_DIRECTORY=... SPARK_RUNNER=...   # without arguments, the script describes these
benchmarks/compare-engines DATA nightly-100000000 prepare keelson:2 partitions:2000 memory:230m keelson:1 duckdb spark
benchmarks/compare-engines DATA meters prepare keelson:2 duckdb
```

## Workloads

The jobs in `benchmarks/workloads`, with the same commit, machine and cluster. A ratio is DuckDB's time over Keelson's warm time.

| Not tuned to, s | Cold | Warm | DuckDB | Ratio |
|---|---|---|---|---|
| `meters` | 5.1 (4.6 to 7.1) | 2.9 (2.7 to 4.8) | 3.9 (3.8 to 5.6) | 1.34x |
| `history` | 6.7 (6.3 to 9.3) | 4.5 (3.6 to 5.9) | 5.9 (4.2 to 6.8) | 1.30x |
| `auctions` | 7.8 (6.8 to 9.8) | 4.4 (3.7 to 6.3) | 4.5 (3.7 to 6.1) | 1.04x |

The geometric mean is 1.22x, so the targets of 3x, and of 1.5x for the worst job, are **MISSED**. Cold, all three are slower than DuckDB.
These three, `claims` and `inventory` have since been [profiled](group-boundaries.md), so later measurements of that target use `trips` and `subscriptions`.

The other six jobs guided optimizations, so they do not count toward that target. Each ran twice, and the host was slower in the first round.

| Tuned to, s | Cold | Warm | DuckDB | Ratio |
|---|---|---|---|---|
| `sessions` | 9.9; 7.1 | 6.9; 4.0 | 15.7; 9.6 | 2.3x; 2.4x |
| `deep` | 5.7; 4.8 | 3.4; 2.8 | 7.9; 5.8 | 2.4x; 2.1x |
| `strings` | 11.4; 8.9 | 7.5; 5.2 | 15.3; 9.0 | 2.0x; 1.7x |
| `baskets` | 11.8; 8.5 | 9.9; 6.0 | 13.5; 8.7 | 1.4x; 1.4x |
| `ledger` | 7.6; 5.8 | 5.7; 3.5 | 6.0; 4.3 | 1.0x; 1.2x |
| `hot-key` | 6.3; 5.5 | 4.6; 3.5 | 4.5; 3.7 | 1.0x; 1.0x |

## Breadth

Keelson has 4 workers of 8 slots and 8 GB. Spark 4.3 runs in local mode with 32 GB, column statistics and the settings in
`benchmarks/queries/SparkStatements.java`. DuckDB is 1.5.6. All read the same Snappy Parquet files, without a warm-up. Keelson's times include
submission, planning and reading the result, so no job takes less than about 50 ms.

| Geometric mean | Commit | Keelson | DuckDB | Spark | Target |
|---|---|---|---|---|---|
| TPC-H, scale factor 30 | fab9c1f3 | 605 ms | 416 ms: 0.69x | 3,440 ms, beside 4b33786 | 1x DuckDB: **MISSED**. No query under 0.4x: met |
| TPC-DS, scale factor 10 | fab9c1f3 | 193 ms | 153 ms: 0.80x | | 1x DuckDB: **MISSED**. No query under 0.4x: **MISSED** by 4 |
| 43 features, scale factor 10 | 4b33786 | 350 ms | 310 ms | 1,740 ms: 4.9x | Each 2x Spark: **MISSED** by 6 |
| The same, scale factor 0.1 | 4b33786 | 87 ms | 22 ms | 238 ms: 2.7x | Each 2x Spark: **MISSED** by 8 |

TPC-DS query 49 is omitted, because DuckDB divides decimals as doubles, which changes one rank. PostgreSQL gives Keelson's rows. Three of the six slow features (`range-join`, `max-by` and `unnest`)
have since become faster, but were not run beside Spark again. The journal has the time of each [query](tpc-queries.md#measurements), each
[feature and kind of Java function](first-release-figures.md#breadth), and each [file format](first-release-figures.md#file-formats).

## Rate and recovery

These are single runs of builds near 3e0a00df, on ten separate two-core workers and four brokers, with 2 s checkpoints and no start-up caches.
[stream-rate.md](stream-rate.md) and [stream-standby.md](stream-standby.md) have the methods, and say which runs ended before their totals were compared.

| Measure | Measured | Target |
|---|---|---|
| Totals at 3 million events/s: lag p99 | 0.78 s | 2 s: met |
| The same, deduplicated | 2.7 to 4.4 s | 2 s: **MISSED** |
| Gap between commits after a worker kill | 1.8 to 1.9 s; 5.5 s with over 2 GiB of state | 1.5 s: **MISSED** |
| After five consecutive pauses of a worker | 5.5 s, then 2.3 to 2.7 s | 4 s: **MISSED** by the first |
| After a one-way partition between two racks | 8.03 s | 8 s: **MISSED** |

## 600 workers on one machine

`benchmarks/night-run --scans 100000000 --workers 600 --slots 1 --memory 176m --sample-oracle -D batch.shuffle.partitions=2000`, once, at 407a589b. The batch took 155 s, and 175 s
with the fault schedule. The stream's lag p99 was then 13.7 s, so the target of 3 s is **MISSED**. The run on 60 one-core machines, which an earlier version
[did not finish](bugs/scheduling/K14-false-suspicions-under-overload.md), has not been repeated.
