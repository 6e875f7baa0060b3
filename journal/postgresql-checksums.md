# PostgreSQL sinks are verified by a checksum

## Problem

A stream job's marker is stored apart from its rows, so the rows alone can be restored to an older state. 6661d097 compared a sample of 32 rows and a
prefix of appended tables (602 lines). It missed restores in views, behind triggers and after edits (restore-6), missed a `DELETE` with an old snapshot (recheck-2),
and stopped at harmless migrations (snapshots-3). A restore and ordinary DML can produce the same table, so only equality with the job's output is decidable.

## Design

Each commit adds the hashes of its rows to a sum in the marker, and subtracts those of the rows that it replaces. A mismatch stops the job if the table was rewritten, and is otherwise a warning.

| Choice | Alternative | Why |
|---|---|---|
| Look for any row whose `xmin` precedes the last commit | Store witness rows | Rejected by reasoning: the job itself updates hot witnesses, and an edit of one row would stop the job only if it happened to be a witness. |
| The paced scan has its own connection, and reads the rows and the marker in one statement | Scan within a commit | 730,000 rows take 150 ms, so 100 million would delay a commit by about 20 s. |
| Batch jobs update the checksum | Count them as outside changes | Rejected rows reach a dead-letter table through batch commits, and an erasure by `INSERT OVERWRITE` must not stop the stream. |
| A marker without a checksum adopts the current rows, unless they were rewritten after it | Keep the sample comparison for one commit | That would keep the deleted code. |

The subtracted hash is that of the stored row, not of the job's earlier output, which is unknown. An outside edit therefore counts even after the job has overwritten it.
Conversely, two outside changes can cancel out: deleting a row that the job then retracts, and inserting it again.

## Cost

The median time of one commit in ms, for the billing table (two key columns, two totals). PostgreSQL 15 ran over loopback with `fsync` off, on four cores of a busy machine.
Old and new alternated, three runs each, and every run verified the table's sum.

| Commit | Old | Separate `SELECT` of the old rows | Old, second series | Subquery in `RETURNING` (chosen) |
|---|---|---|---|---|
| 100 upserts of 2,000 rows | 16, 19, 14 | 22, 23, 13 | 21, 16, 17 | 25, 23, 28 |
| 2,000 upserts of 2,000 rows | 28, 31, 21 | 41, 41, 30 | 27, 32, 40 | 41, 44, 51 |
| 2,000 upserts of 730,000 rows | 33, 30, 38 | 56, 54, 37 | 37, 31, 43 | 49, 48, 48 |
| 50,000 upserts of 730,000 rows | 455, 443, 385 | 828, 848, 992 | 578, 540, 635 | 812, 789, 866 |
| 50,000 appends | 142, 99, 93 | 217, 130, 204 | 105, 116, 159 | 166, 215, 240 |

In `psql`, an upsert of 4,000 rows took 42 ms. Returning the new hashes added 11 ms. The old hashes added 32 ms with `IN`, 22 ms with `LATERAL`, and 10 ms
as a subquery in `RETURNING`, which has the statement's snapshot and parses no key twice. Views and NULL keys still use separate reads.
With `sink.outside-changes` = `allow`, one run gave 16, 27, 34, 607 and 143 ms.

## Tests

`PostgresChecksumModelTest` also found that a PL/pgSQL trigger fails in a reused session after its table's column has changed type. Each transaction now starts with `DISCARD PLANS`.

| Test that the contract makes wrong | Replacement |
|---|---|
| `history/reloaded_append_table_is_accepted.py`, whose control reloads edited rows | `appendsContinueAfterARewriteOnlyOnTheJobsRows`, the model test |
| `snapshots/migration_stops_append.py`, `appendsContinueAfterAnUpdateAnInsertionAndARewrite`, `appendsContinueAfterRepeatedUpdatesOfAllRows` | `continuesAfterAnyChangeOfRowsIfTheTableAllowsIt` |
| Six accepted cases of `PostgresCommitTest.appendsContinueAfterAConsumerButNotOnOlderRows`, which change or delete every row | `appendsContinueAfterARewriteOnlyOnTheJobsRows` expects a conflict for them |
| `appendsStopOnlyAtAnOlderReloadAmongRandomMaintenance` | The model test |
| `restoredMarkerOfADroppedTableOwnsNoOtherRows` | `restoredMarkerWithoutATableRefusesANewJobUntilTheUserRulesItOut` |

Cases of `upsertsContinueBesideOtherWriters`, `detectsADeletionOfAllRowsThatSpansCommits` and `continuesOnReloadedRowsOnlyIfTheyAreCurrentOrConfirmed` that
left no row of the earlier commits unchanged now count as a rewrite. `detectsADeletionThatStartsDuringTheCommit` expects the conflict one commit later, because a commit no longer locks the table.

## Rows under deferrable constraints

The search for rejected rows worked on chunks of 1,024 rows and gave up after 16 violations, and then rejected valid rows (services-20). Finding a largest valid subset contains subset sum,
so the rule is now: a row is rejected only if it fails alone and beside all remaining rows. A limit fails the job instead. Violations of a foreign key to an unwritten table, the common case, need no search.
A first version reached its memory limit at a third of the size, because each gathered row retained its whole batch.
