# Every run of the engine comparison at 4a35be17

These are the runs behind "One machine" and "Workloads" in [Performance](../docs/performance.md), which has the method. Each round ran the rows from top to bottom.
Every output of Keelson and Spark equaled DuckDB's. A Keelson entry is the client's wall time / the job's time / the task time, in seconds.

| Nightly job | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| f316c2a, cold | 19.04 / 16.8 / 223.2 | 22.55 / 19.9 / 264.7 | 16.37 / 14.9 / 198.5 |
| Warm | 14.16 / 13.4 / 183.5 | 15.99 / 15.1 / 206.2 | 13.11 / 12.3 / 166.7 |
| 2,000 partitions | 25.95 / 25.1 / 263.1 | | |
| 230 MB, cold | 52.68 / 51.1 / 738.0 | | |
| 4a35be17, cold | 11.17 / 10.0 / 132.0 | 15.22 / 13.6 / 180.2 | 13.47 / 12.1 / 160.6 |
| Warm | 9.00 / 8.4 / 108.9 | 11.27 / 10.5 / 138.3 | 9.51 / 8.8 / 116.2 |
| 2,000 partitions | 17.31 / 16.7 / 262.8 | 18.41 / 17.7 / 265.7 | 17.47 / 16.7 / 286.2 |
| 230 MB, cold | 34.27 / 32.8 / 450.5 | 29.57 / 28.2 / 391.9 | 29.83 / 28.5 / 393.8 |
| DuckDB | 56.00 | 34.32 | 35.04 |
| Spark | 159.5 | 155.5 | 138.1 |

| Workload | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `meters`, cold | 7.10 / 5.5 / 74.7 | 4.64 / 3.6 / 48.4 | 5.05 / 4.0 / 52.8 |
| Warm | 4.81 / 3.8 / 51.3 | 2.91 / 2.3 / 30.4 | 2.74 / 2.2 / 28.1 |
| DuckDB | 5.64 | 3.82 | 3.89 |
| `history`, cold | 9.28 / 7.7 / 101.7 | 6.65 / 5.5 / 73.0 | 6.34 / 5.1 / 70.1 |
| Warm | 5.94 / 4.9 / 64.6 | 4.54 / 3.8 / 50.7 | 3.58 / 3.0 / 39.8 |
| DuckDB | 6.78 | 5.88 | 4.23 |
| `auctions`, cold | 9.75 / 8.1 / 109.2 | 7.84 / 6.3 / 87.7 | 6.77 / 5.5 / 74.8 |
| Warm | 6.31 / 5.3 / 68.7 | 4.35 / 3.7 / 49.7 | 3.70 / 3.1 / 40.7 |
| DuckDB | 6.07 | 4.52 | 3.71 |
| `sessions`, cold | 9.87 / 8.2 / 112.3 | 7.14 / 5.8 / 80.4 | |
| Warm | 6.94 / 5.9 / 82.0 | 3.99 / 3.4 / 47.4 | |
| DuckDB | 15.66 | 9.64 | |
| `baskets`, cold | 11.80 / 10.7 / 122.7 | 8.54 / 7.4 / 85.4 | |
| Warm | 9.88 / 8.9 / 104.3 | 5.98 / 5.4 / 62.1 | |
| DuckDB | 13.49 | 8.66 | |
| `ledger`, cold | 7.62 / 6.3 / 85.8 | 5.80 / 4.8 / 65.1 | |
| Warm | 5.72 / 4.8 / 64.1 | 3.53 / 3.0 / 40.4 | |
| DuckDB | 6.00 | 4.25 | |
| `strings`, cold | 11.43 / 9.9 / 144.7 | 8.91 / 7.9 / 117.4 | |
| Warm | 7.53 / 6.8 / 99.5 | 5.20 / 4.6 / 67.9 | |
| DuckDB | 15.32 | 8.98 | |
| `deep`, cold | 5.71 / 4.0 / 39.5 | 4.81 / 3.5 / 36.5 | |
| Warm | 3.35 / 2.5 / 25.7 | 2.75 / 2.1 / 22.3 | |
| DuckDB | 7.93 | 5.80 | |
| `hot-key`, cold | 6.25 / 5.2 / 63.9 | 5.48 / 4.4 / 59.3 | |
| Warm | 4.59 / 3.9 / 48.8 | 3.48 / 2.9 / 37.9 | |
| DuckDB | 4.54 | 3.65 | |

Empty cells were not run, to limit the benchmark's duration. Equal runs differ by up to 1.8 times. The virtual CPUs waited for the host for 48 s in all during the first round,
against 4 s and 1 s in the others. Task time can exceed the 16 slots' time, because a sink task that has yielded its slot still counts its wait.
