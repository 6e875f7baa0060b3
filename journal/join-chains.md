# Rounds of joins in one stage

## Problem

The 14 overhead rounds of the nightly job each join `lane_shares` by source depot and date, and aggregate by destination depot and date.
Each was a shuffle. On 199 workers, 16 such stages took 14 s for 0.6 s of tasks per worker.

## Options

| Option | Outcome |
|---|---|
| Broadcast each round's 12,000 rows | Not built. It needs two stages per round. |
| Partition by the date, deciding from the range of its values | Not built. The range says nothing about the largest partition. |
| **Partition by the date, then decide from the measured partitions** | Chosen. A wrong guess wastes one shuffle of the view, so a chain needs four rounds. |

The date has six values, so six tasks do all the work. A task would have buffered its rows in each of the 14 joins; it now decodes its
input again for each.

## Results

100M scans, 4 workers of 2 slots in an 8-core virtual machine, without start-up caches, alternating. The commit is "Run rounds of joins that
share a key in one stage".

| Seconds | Before | After |
|---|---|---|
| 2,000 partitions, cold | 51.7, 49.1, 47.6 | 40.7, 40.4, 35.2 |
| 2,000 partitions, second job | 35.0, 36.6, 31.2 | 29.1, 30.2, 28.1 |
| Adaptive, cold | 20.7, 24.1, 23.1 | 24.2, 22.2, 24.2 |
| Adaptive, second job | 16.3, 16.3, 15.7 | 17.2, 16.4, 16.1 |

With adaptive partitions on one machine, stages are cheap and nothing is gained. The largest task takes 0.36 s, or about 20 ns per row and round.
By that rate it takes 1.1 s at 6 billion scans, after 0.6 s to fetch its 50 MB. That was not run.

## Other stages on the critical path

These came from a replay of the planner for 6 billion scans, and were not timed.

- The final aggregation of `lane_days` waited for that of `device_bias`. Both now start together.
- The invoice lines were shuffled only after the three stages that rank the customers, and the ranks in one more stage. The lines are now shuffled beside
  those stages. **Failure:** the rule did not fire at first, because the filter that drops a split window's context rows was estimated to keep a tenth.
- Keeping the partitioning of the other keys after a hot join partition is split was not built. The hot keys still need the next shuffle, so it saves
  bytes but no stage: by calculation under 1% of the nightly job's shuffled bytes.
