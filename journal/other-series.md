# Series that the manual does not list

[Performance](../docs/performance.md) has the latest figure of each kind. These measurements of the same kinds differ from it.

| Measure | Result |
|---|---|
| TPC-H at scale factor 10, commit 9c2bef2b | In one of the three runs a query failed, by a bug that was then fixed. |
| Nexmark against Flink SQL, commit 61d43b8f | About 5x for both layouts. That establishes neither target: it rests on one Flink run that was 1.35 times slower than the earlier one, against which the ratios are about 3.7x. |
| Updates of random groups among 12M, against 6661d097 | 4.1x in an earlier measurement of the same lookups |
| `MERGE` of 11% and `DELETE` of 10%, against Spark | 6x and 5x in an earlier series of two runs |
| `debezium-json` against Flink SQL, commit ecccecb3 | 2.5x to 3.7x on another machine |
| The fill of a materialized view of 10 million rows, commit f4cbeb1c | One fill on another machine had not ended after 120 s. Whether that commit made it slower has not been measured on one machine. |

## Earlier costs of the fixes since e39a200f

`benchmarks/night-run --scans 50000000 --no-faults`. The ranges overlap, and would hide a cost below about 10%. The lag covers only two or three checkpoints. Fault recovery and the highest event rate are not measured.

| Measure | b2457bd9 | e39a200f |
|---|---|---|
| Warm batch, s | 4.87 (4.79 to 5.01) | 4.93 (4.48 to 5.33) |
| Its task-seconds | 52.2 (51.9 to 55.6) | 53.5 (48.2 to 56.3) |
| Stream lag p99 at 300,000 events/s, s | 0.97 (0.80 to 1.05) | 0.98 (0.90 to 1.09) |

Three alternating runs of `night-run --scans 100000000`:

| Seconds | fbedf4c83 | e39a200f |
|---|---|---|
| Batch, without faults | 8.09, 7.85, 7.52 | 9.21, 7.85, 7.61 |
| With faults | 13.43, 14.83, 12.09 | 14.28, 12.51, 13.15 |
| Lag p99, without faults | 0.81, 0.96, 1.07 | 0.95, 1.10, 0.79 |
| With faults | 1.72, 2.08, 1.64 | 2.19, 2.77, 2.07 |
