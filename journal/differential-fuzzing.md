# Differential fuzzing of scripts and streams

## Problem

`RandomQueryTest` has a few hundred rows, and `StreamQueryTest` a fixed list of queries and at most 42 checkpoints. Buckets and early group boundaries start at 65,536 rows,
and a state store estimates its dead entries only after 16 checkpoints without a restart. No test combined those paths at random.

## Design

| Question | Choice | Alternative |
|---|---|---|
| How to bound a script's cost | DuckDB stores each view as it is generated. A view that is empty or too large, or whose join has too many pairs, is drawn again. | Bounds by construction, as in `RandomQueryGenerator`, rule out joins of skewed keys. |
| How to compare | Exactly, as multisets. Doubles are multiples of 0.25, and an order that selects rows has all columns. | A tolerance can hide a lost row in a large sum. |
| Which sink a stream gets | Appends or the view's unique key if the planner accepts them, and otherwise a count per distinct row. | Deriving that in the generator would repeat the planner's logic, and its errors. |
| Window table functions | Defined in plain SQL for DuckDB and PostgreSQL. | A batch job shares their binder with streams. |

## Runs

Each ran on about one core of a loaded machine.

| Comparison | Rows per table | Seeds | Minutes | Failures in Keelson |
|---|---|---|---|---|
| Batch with PostgreSQL | 10 to 1,000 | 2,633 | 10 | 0 |
| Batch with DuckDB | 1,000 to 30,000 | 2,335 | 25 | 0 |
| Batch with DuckDB | 70,000 to 200,000 | 125 | 15 | 0 |
| Stream with batch | 30 to 2,000 | 2,287 | 35 | 0 |
| Stream with batch | 5,000 to 60,000 | 333 | 15 | 1 |

In that failure, a state file expired between the estimate of its dead entries and their merge, and the snapshot threw. `LargeStateTest` now has the case.

## False alarms

- DuckDB dropped rows whose operand of `<>` was NULL from a correlated `NOT EXISTS`. Its query now wraps that condition in `COALESCE`.
- DuckDB needed minutes for a left join with a condition on only its left input. A seed is skipped after 15 s for one view.
- The first definition of `SESSION` split two events that are exactly one gap apart. Keelson merges them.
- A second reader of a view can prevent an outer join from becoming an inner join, so a sink that was accepted alone is refused.

## Not covered

The runners are in one process, so they use neither the workers' shuffle nor several threads per join table. The generator has no NaN, no overflow, no late event and no join of a stream with a bounded table.
