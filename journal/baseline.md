# The baseline, the tuned engine and the peers

## Problem

Speed work needs a fixed start and peers measured on the same cores. The start is the tag `baseline` (18ff2ac), an early
commit on which the night run works. On the shared development machine identical runs differed by 2x, so the batch figures
come from an otherwise idle 32-core EPYC virtual machine, with every engine pinned to 16 cores.

## Nightly batch, 100M scans

`benchmarks/compare-engines`, a new seed, 8 workers x 2 slots x 2 GB, three alternating rounds, in seconds. Keelson's times
include the client's start, about 1 s. Every Keelson and Spark output equalled DuckDB's.

| Engine | Round 1 | Round 2 | Round 3 | Task-seconds |
|---|---|---|---|---|
| `baseline`, cold | 33.99 | 31.45 | 30.35 | 429, 397, 382 |
| 8b7963b, cold | 16.45 | 16.98 | 16.22 | 200, 209, 200 |
| 8b7963b, second job | 11.20 | 13.08 | 11.95 | 141, 159, 149 |
| 8b7963b, third job, 2,000 partitions | 21.78 | 24.61 | 21.59 | 214, 235, 208 |
| 8b7963b, cold, 230 MB per worker | Not run | 41.87 | 43.86 | 577, 604 |
| Spark 4.3, cold | 127.6 | 114.9 | 128.0 | |
| DuckDB 1.5.1 | 34.02 | 34.84 | 29.61 | |

DuckDB was slower here than the 19 to 25 s recorded for it earlier on this kind of machine; the cause was not investigated.
`baseline` was not run warm or with 2,000 partitions.

Below 320 MB a worker runs without the optimizing compiler, which probably explains much of the 230 MB row: its task-seconds
are three times those of the cold run. That run was not profiled.

A later round, at f69c034 with another seed, took 16.71, 16.84 and 16.42 s cold and 13.78, 12.78 and 12.00 s warm, while `baseline` took 31.47, 32.48
and 32.45 s. So the later JIT thresholds and the faster scalar packing, each a gain in isolation, did not show in the job, together with all other
changes since 8b7963b. None was timed alone on the idle machine with three runs.

## Three other workloads

`benchmarks/workloads`, in seconds. The first four columns are individual runs on the shared machine at load averages of 28 to 49,
an hour before 8b7963b, with 4 GB per worker; they show the order of the engines and no more. All outputs equalled DuckDB's.

| Workload | Keelson, first run | Keelson, warm | Spark | DuckDB | 8b7963b, idle machine, one run: cold, warm, DuckDB |
|---|---|---|---|---|---|
| `deep`: 12 rounds of PageRank | 14.1, 17.6 | 7.1, 8.2 | 64.8 | 5.1 | Not run, not run, 5.75 |
| `strings` | 22.9, 29.5 | 16.9 | 78.6 | 18.2 | 14.26, 10.73, 10.86 |
| `hot-key` | 7.4 | Not run | 21.1 | 5.5 | Not run, not run, 3.31 |

- `deep` had the worst ratio to DuckDB. Each round broadcast 2M rows to 8 workers, as many build rows as probe rows, and joins
  took 38% of the samples. That led to the bitmap and the faster build (`hash-tables.md`, sections 4 and 7).
- In `strings`, string extrema were the largest single cost (`hash-tables.md`, section 5).
- On the idle machine, the preparation of `deep` and `hot-key` ended after their input was generated and before their scripts
  were written, while the nightly input was being prepared beside it. Its log was not kept, and preparing `deep` alone
  did not reproduce it. Two later preparations there, also concurrent, succeeded; the cause is unknown.

## Billing stream

Thousands of events per worker CPU-second, warm, on 4 cores of the shared machine. `stream-checkpoints.md` has the method. The
first column is a build from about the time of the tag, and did not alternate with Flink.

| Query | Near `baseline` | Tuned | Flink SQL | Flink DataStream |
|---|---|---|---|---|
| Depot totals | 772, 1,153, 1,305 | 1,591, 1,893, 1,958 | 234, 230 | 521, 484, 468 |
| Deduplicated totals | 422, 461 | 728, 729, 806 | 84, 78 | 181, 179, 197 |
