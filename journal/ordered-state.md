# Ordered state

**Problem.** A window function, a percentile, and `MAX` or a floating-point sum over updated rows evaluated all rows of a changed key, before and after each change. The cost of a checkpoint grew with the history,
so such a job passed its tests and missed its interval hours later. After 20 million events, a running sum over 1,000 keys needed 3.2 cores for 1,000 events/s.

## Options

| Option | Outcome |
|---|---|
| Plan each aggregate call by itself, with signed sums for some and candidate rows for `MAX` | Not built. It changes the plans, so every stored job needs a conversion and new digests, and it helps no window or percentile. |
| Stores ordered by key instead of by hash | Not built. It changes the file format and the filters, and gives no aggregate of a range. |
| **A B+ tree per large key, in pages of the existing store** | Chosen. The plan, its digests and the results stay the same. |

## Design

A key keeps its list up to 512 rows, because the general operator evaluates many small keys at once. The change that exceeds this moves the key to a `RowTree`, in a second store that is opened for the first such key.
The lists of earlier releases therefore need no separate migration: each moves at its next change. A leaf has up to 128 rows. An inner page has, per child, its last row, its row count and the aggregates' states.

| Body | Evaluation |
|---|---|
| Aggregates with a mergeable state | The merged states of the root. No state is ever subtracted, so `MAX`, infinities and NaN need no special case. |
| Percentiles | The rows at one or two positions, in one tree per order |
| `LAG`, `LEAD`, bounded frames | The batch `WindowOperator` on the rows around the change, before and after it. Rows at the edges have incomplete frames, but equal ones in both evaluations, so they cancel. |
| Running aggregates, `ROW_NUMBER`, `RANK`, `FIRST_VALUE` | The same from the change to the partition's end, continued from the state or the count of the earlier rows |

An incomplete frame can overflow although no result does. After a data error, the evaluator reverts the change and evaluates the whole partition, whose error is real.
If that error may wait for the barrier, it reverts again, which is simpler than holding a copy of each changed page.

A key's header has a fingerprint of the trees' order and aggregates. If an edit has changed those, or has made the rows expire, the key returns to a list at its next change.

## Results

One task in one process after 4 million events, in CPU time of the task's thread. One run each, on a busy machine.

| Query | A checkpoint of 500 events, before | With trees | The backlog, before | With trees |
|---|---|---|---|---|
| `SUM` and `MAX` over updated rows, 10 groups | 880 to 1,090 ms | 26 to 45 ms | 14.6 s | 16.4 s |
| Running `SUM`, 1,000 keys | 890 to 1,090 ms | 64 to 125 ms | 15.3 s | 13.8 s |

On a cluster of one worker, which shared 3 overloaded cores with Kafka and PostgreSQL, each query read 20 million events and then 1,000 events/s. These are single runs, and the finished ones equal DuckDB's results.
They precede the faster sort of the changes, and the former release was not run beside them.

| Query | The backlog | Cores at 1,000 events/s | Greatest lag |
|---|---|---|---|
| `SUM` of BIGINT over updated rows, which needs no tree | 43 s | 0.57 | 0.8 s |
| Running `SUM` | 37 s | 0.78 | 0.8 s |
| `PERCENTILE_DISC` | 59 s | 0.56 | 1.1 s |
| `SUM` and `MAX` over updated rows | 14 million events after 120 s | Not reached | Not reached |

The last backlog is a miss, and may be a regression: the former operator read it within 70 s on a less loaded machine. In one process with 12 million events, neither version finished within 100 s,
and 47% of the new version's samples were rewrites of pages.

## Wrong guesses

- The first version wrote each page by itself. With the tiny stores of the tests, that was a file per page, so writes are now collected for all keys of a change.
- The tree's order began with the key's own columns. They are constant, so the sort of the changes could use no prefix, and took 19% of the samples of a backlog.

## What is left

1. A change at a random position rewrites a leaf, about 1 KB for narrow rows. A large backlog of random values therefore rewrites most leaves at each checkpoint, and is at best as fast as before. Time both versions on an idle machine first. Aggregates without a percentile could append their insertions and look up only deletions.
2. Pages are read one at a time. After a restore on another worker, each is a request to storage until its file is downloaded.
3. A bounded frame is evaluated in full, although the tree could aggregate it in logarithmic time.
4. `DENSE_RANK`, `IGNORE NULLS` in `LAG`, `GROUPS` frames, offsets in months, frames to `UNBOUNDED FOLLOWING`, `MODE`, `MAX_BY`, and comparisons with a scalar subquery still read all rows of the key.
5. `MIN` and `MAX` alone, and top-N, keep their candidate rows. The trees could replace `OverflowRows`.
