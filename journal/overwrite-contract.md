# What INSERT OVERWRITE does with partitions that it does not write

## Problem

`INSERT OVERWRITE t SELECT * FROM t WHERE email <> 'x'` writes no row to a partition that holds only `x`, so that partition stays. The planner tried to tell such a filter from a
copy or a selection of partitions, by tracing conditions through joins, aggregates and subqueries in about 1,550 lines. Each repair had a counterexample: overwrites-6 still kept
erased rows, and followup-5, overwrites-1, overwrites-2 and retest-6 refused loads. The two intents can have the same query, so no analysis can separate them.

## Options

| Option | Result |
|---|---|
| Keep unwritten partitions silently, as Spark's dynamic overwrite does | An erasure succeeds without erasing. |
| Remove every scanned partition | A copy to another day would delete its source. |
| Fail if a scanned partition stays unwritten, and add statements that name their scope (chosen) | The script states the intent: `keep`, `DELETE` or [`REPLACE WHERE`](row-changes.md). |

What remains is column lineage, and the commit's comparison of the written partitions with those that static pruning leaves. Three details came from the earlier test queries:

- A literal partition value does not turn the check off. It limits it to the partitions with that value, or `SELECT id, 'b' FROM t WHERE region = 'b' AND ...` would keep erased rows.
- Columns that a join equates share their lineage. Without that, `backup INTERSECT t` passed, and `t INTERSECT backup` failed.
- Pruning did not understand `NOT IN` with literals, which the error message recommends. It does now.

The commit also searches the files that stay for the written primary keys (N4). A check in the plan would run on all workers, but two concurrent overwrites of different partitions could each pass it.

## Cost

Of the 66 queries that the earlier tests expected to pass, 56 now need `keep`. All that they expected to fail still fail.
With column lineage alone, one had passed: it writes only a `COUNT(*)` of the table, with a literal partition. An independent test showed that such a query can keep
erased rows, so the lineage now follows rows as well as values.

## Replaced tests

| Earlier | Now |
|---|---|
| The query lists of `DeltaSinkPlanningTest` | `OverwriteTest` has them, and also compares the table's rows with and without `keep`. One query with `RAND_INTEGER` has no fixed result and is gone. Three that were committed with invented rows now filter the real ones. |
| `OverwriteGenerator`, and the tests of which computed values count as a copy | `OverwriteModelTest`, whose model predicts the rows and each refusal, also for primary keys |
| Two conditions with subqueries in `DeltaWritersTest.erasesFilteredRowsOfSelectedPartitions` | `keepsPartitionsThatSubqueryOmitsOnlyWithOption` expects the refusal, and then the same rows with `keep`. |
| The scripts of followup-5, overwrites-1, overwrites-2 and retest-6, which expect success without `keep` | `OverwriteTest.leavesScannedPartitionUnwrittenOnlyWithOption`, which also has the query of overwrites-6 |

An independent comparison found that three cases had been lost: the NULL partition, a view with 300 references, and literal partition values that need a cast. `OverwriteTest` has them again.
