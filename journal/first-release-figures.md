# The nightly job on one machine at the first release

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

## Distance from the roofline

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
