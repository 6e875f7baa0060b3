# DELETE, UPDATE and REPLACE WHERE on Delta tables

## Problem

Erasing one customer needed `CREATE OR REPLACE TABLE`, which rewrites every file. A daily load could not replace a day with an empty result, because
`INSERT OVERWRITE` replaces only the partitions that it writes. The existing upsert path was no base for either: it runs on the one publisher.

## Design

A scan can emit two more columns, the row's file and its position in the file (`RowIds`). A correction is an ordinary query over that scan, so subqueries, joins,
spilling and recovery need no new code. Its sink has up to two nodes with one sink index, whose pending writes form one commit:

| Node | Input | Placement | Work |
|---|---|---|---|
| Removal | Row ids | Shuffled by file | Collects a bitmap per file, then stages the other rows of those files |
| Insertion | New rows | As for any `INSERT` | Stages files |

`UPDATE` feeds both from one scan. `MERGE` can feed both from a join, and a writer of deletion vectors can store the bitmaps in place of the rewrite.

| Option | Why not |
|---|---|
| One sink node with an operation column | It needs one partitioning. Row ids of a file must meet in one task, but the new rows of a large partition must be spread over many. |
| Find the affected files, then scan them again with the negated condition | It evaluates the condition twice, which is wrong for `RAND()` and Java functions, and with a subquery it shuffles all columns of the remaining rows. |
| Partition overwrites as a commit that removes all files of the partition | It needs no scan, but would be a second path with its own conflict rules. The cost of the one path is in the last row below. |

The stage planner sizes stages by their input rows, so it would give one task the 1,000 row ids that cause 1,000 rewrites. The removal's partition count
therefore follows the scanned rows. The rewrite runs in `finishInput`, because a task gives up its slot before `prepareCommit`, and it reports progress so that `batch.task.timeout` does not end it.

## Compactions

A stream job pauses its compaction while a job rewrites its table, but its publisher learns of that only with its next request. One compaction can still commit after the
correction has read the table, and moves the rows that the ids name.

| Option | Result |
|---|---|
| Fail with a conflict | A stream would fail corrections at random. |
| Wait at planning until the publisher has seen the pause | A submission would depend on a paused or lost publisher. |
| Map positions into the compacted file | It needs a rewrite on the publisher, and a guarantee about row order. |
| Reverse the compaction in the correction's commit (chosen) | The outputs hold the same rows as the inputs, so the commit removes the outputs and adds the unaffected inputs again. It writes only log entries, and works through a chain of compactions. |

Another engine's compaction can cover terabytes, so it is not reversed: the commit fails unless every file that it removes is live.

A correction that removes a stream's last file also records a successor. Without that, a stream that resumed after the log had expired took the missing file for a rollback.

## Measurements

20 million rows of 8 columns in 30 partitions (72 MB of Parquet). Each engine had the same 4 cores, on a machine with a load average of 30 to 40 from other work, so only large
ratios count. The engines ran alternately, three times each, on copies of one table. Keelson had one worker with 4 slots and 3 GB, and its time is the job's; Spark ran as `local[4]`
in a warm session, except for its first run. Spark gave the same count and checksum for its result and Keelson's in each case.

| Statement | Keelson, s | Spark with Delta, s | delta-rs, s |
|---|---|---|---|
| `DELETE` of one row | 0.8, 0.4, 0.3 | 19.2, 3.1, 3.0 | 3.9, 4.1, 3.3 |
| `DELETE` of 10% of each file | 2.6, 3.0, 3.7 | 16.0, 17.6, 20.1 | 46.0, 52.8, 50.0 |
| `UPDATE` of the same rows | 3.0, 3.9, 2.9 | 16.6, 18.5, 15.5 | 57.4, 63.3, 63.8 |
| `DELETE` of 15 whole partitions | 0.3, 0.3, 0.3 | 1.0, 1.1, 1.2 | 0.0, 0.1, 0.1 |

The last case shuffles an id for each row, whereas the peers only change the log, so they win on a large enough table. A scan that emits one id for a whole file would close that gap.

## Open

An ended stream job stays resumable until another job resumes it. A table that it upserted can therefore be corrected only after `CREATE OR REPLACE TABLE` has released it.
