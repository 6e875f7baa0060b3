# Stream operators

## Problem

A stream job must give the rows of the same SQL as a batch: ties, NULLs, exact sums and all. Writing joins, top-N, window functions and
aggregates with retractions a second time would be a second set of semantics to keep equal.

## Choice: re-evaluate the batch operator on the changed keys

`IncrementalOperator` stores its inputs by key. For a buffer of changes it runs a batch fragment on the touched keys before and after,
and emits the difference. Three refinements keep the usual cases constant per row:

| Refinement | Applies to | Effect |
|---|---|---|
| Linear inputs | Inner joins; the left side of left, semi and anti joins | Only the change is joined, and appended to a chunked list |
| A reducer | Aggregates, top-N of append-only input | The stored rows are the partial state, or the N survivors |
| Signed sums | `COUNT`, exact `SUM` and `AVG` over updated rows | A deletion adds a negated value, so a group is one row |

Floating-point sums over updated rows keep their rows instead, because an infinity cannot be subtracted again. `DISTINCT` on append-only
input has its own operator of 30 lines, since it is the billing job's hot path. The most common bodies later got [evaluators of their own](change-evaluators.md).

`StreamQueryTest` compares 59 queries with their batch results while restarting at random points and parallelisms. The first 55 passed
on their first run, which is the argument for this design.

## Cost per input row

One thread, 2M rows per table, a checkpoint every 200,000 rows, thread CPU time including the exchange and the snapshot files, no
parsing. A throwaway driver around `LocalStreamRunner`, with a profiler attached and a load average above 30; one run per cell.

| Query | Fixed buffer of 16,384 rows, ns | Buffer as large as the last read, ns |
|---|---|---|
| `DISTINCT` on a unique id, then totals | 683 | |
| Two levels of aggregation, 4 rows per inner id | 1,492 | |
| First row per unique id | 1,470 | 1,867 |
| Top 3 of 2,000 Zipf keys | 506 | 1,162 |
| Inner / left join on a unique id | 1,101 / 1,103 | |
| Join with a changing aggregate of 2,000 keys | 440 | |
| Interval join | 1,880 | 2,216 |
| `HOP` of 5 windows per row, then `MAX` | 514 | 446 |
| `SESSION`, 100,000 keys | 5,357 | 3,365 |
| Running sum over 2,000 Zipf keys | 16,733 (stopped at 0.9M rows) | 4,674 |

The buffer only grows for the last two rows and the interval join; the differences in the others are noise. Flink was not run on these
queries. The weak case remains: a running sum reads a key's whole history at each checkpoint that touches it.

## Beside Flink SQL

`benchmarks/stream-operators`, 2M orders, an idle machine; worker CPU-seconds of three alternating runs of commits dd14143 and 665a7a3.
`first-release-figures.md` has Flink's figures. The host's speed varied by 1.5x between the rounds.

| Query | Before | After | Change |
|---|---|---|---|
| `SESSION` | 11.4; 6.7; 8.5 | 3.7; 3.1; 3.1 | Partial aggregates per session, instead of its rows |
| Interval join | 13.7; 7.3; 9.0 | 9.9; 7.8; 6.7 | A key's entry is read once per evaluation, and prefetched |
| Top-N | 4.2; 2.7; 2.7 | 2.5; 2.5; 2.4 | One ranking gives the result and the stored rows; an unchanged list is not written |
| Deduplication | 5.1; 3.0; 3.3 | 4.6; 3.3; 3.3 | The same; no gain |
| Inner join | 7.4; 5.5; 5.9 | 7.3; 5.2; 6.0 | No gain |

A session that stored its rows retracted all of them whenever its end moved, and the busiest user's session never ends. Flink's state
changelog halved its wall time for the inner join (34 to 18 s on a loaded machine) at the same CPU time, so the comparison uses it there.
Flink sums `MOD(bigint, int)` as a 32-bit integer, which first made its checksums differ.

`HOP` is the weakest, at 2.2 times Flink. It copies each row into every window before it aggregates, where Flink aggregates each slide once.
Aggregating before that expansion would keep the state's layout; it was not built, and the query was not profiled.

## Large keys

One key's rows had to fit in memory. They are now read a few chunks at a time, and the buffers for the new rows and the difference spill
beyond 16 and 32 MiB. The limits are fixed, because the memory table takes whatever the task's reservation allows.

A backlog hides a second cost, since the buffer grows with the rows that are read. At a steady rate, a top-N or `MAX` over updated rows read
and rewrote the whole key at every checkpoint. `OverflowRows` keeps only the leading rows in the evaluated list. It needs no comparator: it
stores the best row that it has set aside, and reads the others if adding that row would change the result. An old checkpoint is a valid state
of it, with nothing set aside. `MIN` or `MAX` beside other functions, and running sums, still read the whole key.

## What went wrong

- **Sessions as three window functions** (`LAG`, a running `MAX`, a `MAX` per session) gave the right rows, but no analysis could see
  that a session is final, so it could not feed a table without a key and its state never shrank. It is now one window function.
- **Windows from a directory never closed.** The horizon advances only without a backlog, and that reader reported none. The query tests
  replace the reader, so they missed it; `StreamFaultTest` now has the case.
- **One horizon over all readers** let an idle table fall behind a busy one, whose time then made its next file late. Each table now has
  its own horizon, and the job takes the earliest.
- **All touched keys were read at once.** One change per key of a small table read the whole other side of a join. Keys are now halved
  until they have at most 131,072 rows.
- **Sessions expired only when their key changed again.** With a key per visitor the state never shrank, and the test's 12 keys hid that.
  A merge that includes the oldest run now drops a list whose rows have all expired.
