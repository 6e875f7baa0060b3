# MERGE as one join

## Problem

Late corrections need conditional updates and deletions in one commit. The only tool was an unconditional upsert, and a deletion needed a rewrite of the table.

## Decision

`MergePlanner` adds no operator. It writes ordinary queries over one join, and feeds the sink of [row changes](row-changes.md):

1. The target with its row ids is joined with the source. The kinds of clauses decide which sides are outer.
2. One `CASE` gives each joined row the index of the first clause that applies. Each value is computed under that index, so an expression cannot fail on a row of another clause.
3. The ids of the updated and deleted rows go to the removal, which replaces only their files. The updated and inserted rows go to the insertion.

Joins, spilling, skew handling, recovery and deletion vectors therefore apply unchanged.

| Question | Choice | Rejected, without building it |
|---|---|---|
| Number of joins | One, shared by the removal and the insertion | One per clause repeats the scan, and a nondeterministic source would give them different rows |
| A target row with several source rows | An aggregate by row id fails the job, whichever clauses apply | Spark accepts this for an unconditional DELETE and for an insert-only MERGE, which hides a duplicated source until a clause is added |
| A table with a primary key | Uniqueness is checked at run time, and against the stored rows at the commit | The static proof that INSERT needs would refuse nearly every source |

## Evidence

`CorrectionModelTest` compares seeded statement sequences with a model after each statement. The times beside Spark are in [performance](../docs/performance.md#tables-and-the-catalog).

## Open

The commit's key check runs on one worker.
