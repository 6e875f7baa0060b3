# Cutting stages from measured sizes

## Problem

The nightly job passes 100M rows through a chain of windows, joins and aggregations. Each needless shuffle or pass costs
about as much as a necessary one, and the sizes that decide the joins cannot be estimated: `lane_days` has 5.7M groups,
where a quarter of its input would be 25M.

## Design

The planner's state is the part of the DAG that no stage computes yet. Each call finds what can run from finished
exchanges without another shuffle, and cuts that out. A join input that may be small is stored first, with its
partitioning, so measuring it costs a stage but never a shuffle. The alternative, a whole plan from estimates that is
revised later, was not built: it has to undo exchanges, and this one only ever adds them.

## Each mechanism alone

One cluster of 8 workers with 2 slots and 3 GB, on 16 cores. Each row turns one mechanism off. Three alternating runs;
the machine's load was 57 to 90 on 32 cores, so only the stage counts and bytes, which were equal in all runs, are exact.

| Job | Variant | Stages | Exchange MiB | Task-seconds | Wall seconds |
|---|---|---|---|---|---|
| Nightly, 20M scans | Everything on | 38 | 1,262 | 55.2, 50.1, 42.8 | 5.8, 5.1, 4.1 |
| | No column masking | 38 | 1,908 | 51.6, 46.2, 47.4 | 5.6, 4.8, 4.7 |
| | No LEFT join bypass | 39 | 1,496 | 51.8, 42.5, 43.5 | 5.2, 4.6, 4.2 |
| | No planning ahead | 38 | 1,262 | 52.2, 41.9, 59.5 | 5.2, 4.1, 6.0 |
| The same, `lane_days` too large to broadcast | Everything on | 40 | 1,715 | 49.3, 46.7, 55.6 | 4.8, 4.7, 5.5 |
| | No restored partitioning | 42 | 1,764 | 59.6, 70.6, 50.8 | 5.9, 7.9, 5.2 |
| PageRank, 16M edges, 12 rounds | Everything on | 17 | 1,178 | 34.0, 29.9, 34.0 | 3.2, 2.7, 3.4 |
| | No merging of equal nodes | 39 | 2,098 | 43.2, 43.9, 35.3 | 4.5, 4.6, 3.8 |

- **Column masking** sets a column to NULL before a window's shuffle in the rows whose readers will filter it out. In the
  nightly job, barcodes and coordinates are read for 0.7% of the scans. At 100M scans the first shuffle stayed at 3.5 GiB
  until the encoder stopped packing a value for every NULL, and is now 1.8 GiB. It removes a third of all exchange bytes, and no time that is measurable on loopback; it is for
  networks, where a byte costs 12 ns.
- **LEFT join bypass** lets `lane_days` skip the join with `device_bias`, whose columns it does not read. That saves storing
  and reading all scans once. Its effect on time was within the noise here too.
- **Planning ahead** puts a chain of aggregations and joins against one stored input into one step, 14 stages in the
  nightly job. It saves their log appends and planner calls, which this noise hides.
- **Restored partitioning** shuffles a view back to its former keys once, where each consumer did so before, and a
  distinct count twice.
- **Merging equal nodes** makes 13 references to a table one scan, so one shuffle serves every round.

## Wrong guesses

| Guess | What happened |
|---|---|
| A broadcast may use three times its raw size, up to half of a worker's memory. | The 5.7M-row table needed more than one task's share and spilled in every task: 329 of 568 task-seconds at 100M scans. The planner and the join now use one formula, and the table is built from the shared budget. |
| Any small input should be stored while the other side is blocked. | `shipments` was stored, found too large, and shuffled in a further stage. Now only a likely broadcast starts early. |
| Optimism about an unmeasured input is free. | Applied to the larger input, it split the largest stage in two to measure `shipment_facts`. It now applies to the smaller one only. |
| Reading a shuffle again is as cheap as reading stored rows. | It crosses the network again, with every column. A later consumer now gets a pruned local copy. |
| A join keeps the partitioning of its probe input. | PageRank joined an INTEGER with a BIGINT and emitted the build side's key, so each round had a second shuffle: 29 stages instead of 17. Both inputs' keys are now tracked, also through integer casts. |
| A broadcast pays if `build rows x slots` is below the shuffled rows. | That ignores the stage which the shuffle adds. TPC-H query 10 shuffled 15M rows to avoid a table of 573,000. A table of 24 MB now counts as free. |
| Tasks of 400,000 rows suit every reducer. | On 60 one-core machines, the overhead rounds ran 401 tasks for 5 MB each, 5.5 s in all. Partial aggregates now get tasks four times as large, and a task has at least 4,096 rows per worker that it asks. |

## Key filters

A semi join cannot broadcast its small probe input. In TPC-H query 4 at scale factor 10 it shuffled 37.9M rows (78 MiB) to
meet 574,000. With the small input's keys broadcast as an exact semi join first, it shuffles 1.45M rows (3.8 MiB). A Bloom
filter would reach larger inputs, but needs a new operator and was not built.

## Hot partitions

A hot join partition is divided by map ranges, which needs no new shuffle. A hot `ROW_NUMBER` or `RANK` partition is
divided by ranges of its order, and only the hot partitions take that path. It adds four stages and loses the
partitioning for later operators, so it starts at 4M rows, which is an estimate and not a measured break-even point.

## Not built

Most scans have no duplicate, so deduplication could first find the duplicated ids from one column, and let all other
rows skip the shuffle by `scan_id`. That reads the table twice, wastes a pass when duplicates are common, and at 6 billion
scans the 60M duplicated ids are too many to broadcast.

## A simulated plan at 6 billion scans

Replaying the planner with the splits of 100M scans repeated 60 times, 600 slots and estimated sizes showed a fault that
no local run could. With 2,000 maps, the partial aggregates of `device_bias` are so many that its 100,000 rows looked too
large to broadcast, and every scan was shuffled by device to meet them. A join input that is already partitioned on the
keys is now always measured before the other one is shuffled. In that replay the first step took 591 ms and was 9.5 MB,
and the later ones took 5 to 225 ms.

## TPC-H at scale factor 10

4 workers of 4 slots on 16 cores; geometric mean of the 22 queries in seconds, all results equal to DuckDB's. The load
differs between the rows, and it moves the ratio too, so the table does not show what the changes gained.

| Planner | Runs per query | Load | Keelson | DuckDB |
|---|---|---|---|---|
| Join ordering from row counts and integer ranges | 2 | 43 | 0.65 | 0.29 |
| With key filters, filter selectivity through joins, and the stage cost of a shuffle | 3 | 134 | 0.92 | 0.81 |

The stages that scan `lineitem` take most of the task time of most queries. String equalities are all assumed to keep a
tenth of the rows, which made query 21 join `orders` before the far more selective `supplier` until the order also
counted build rows. Equalities are not inferred transitively, so query 5 probes 2.3M orders before it applies the region.
