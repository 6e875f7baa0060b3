# A stream job resumed on rows from an older dump

Found by an independent model tester of backups and restores. After `TRUNCATE` and `pg_restore --data-only`, a total was 100
instead of 200.

**Cause.** The marker is in another table, and the only check was whether any row exists.

**Fix.** An upsert stores a checksum of up to 32 of its keys' rows. If no row is as old as the marker, by `xmin`, the next commit
scans the table and compares them. That costs a few queries per commit, and also stops a job after an outside update of all rows
that changes the sample. A full checksum would forbid all outside changes; the sample misses a dump in which those keys are equal.

Consumers may delete and update appended rows, so their absence proves nothing. But an earlier state is a proper prefix of the last one, and `AppendHistory`
tests for that once all rows are rewritten: fewer rows, the same first rows, and none of the last commit's sample. Without a deletion the count is
unchanged, so no maintenance or update stops the job. Each commit counts up to 10,000 rows, and the first one counts all.

brokers-1 loosens the test for a table whose file has changed.

**What no check can decide.** Let a table hold the rows A and B, of two commits. `DELETE FROM t; INSERT INTO t VALUES (A)` is a restore, and
`DELETE FROM t WHERE B; UPDATE t SET c = c` is a consumer. Both leave the row A with a new `xmin`, in the same file and with the same catalog. The same holds
for any dump, because an `UPDATE` can produce any values. Every rule therefore misses a restore or stops a consumer. This one:

- misses a dump whose first rows have changed since, as in a table with a status column, or that has rows equal to the last commit's;
- stops a job if rows are deleted, the last commit's rows are deleted or changed, and all others are rewritten with the first ones unchanged. In a table of over
  10,000 rows, any outside deletion or insertion since the last full count satisfies the first condition.

Views have no `xmin`, and rows that a trigger changes cannot be sampled. The statistics views count inserts apart from updates, but lag by seconds, count aborted
attempts and are reset by a crash. A trigger would be exact, but needs a privilege, changes the user's table and fires during every complete data-only restore. Neither was built.

With the first version of this and the other new checks of markers and locks, the median of 400 upserts of 100 rows rose from 11 ms to 18 ms, in one
run over loopback on four cores of a shared machine.

**Test.** `PostgresCommitTest.continuesOnReloadedRowsOnlyIfTheyAreCurrentOrConfirmed`. A [checksum of all rows](../../postgresql-checksums.md) has since replaced the samples.

## A partial restore gave only a warning

An independent model tester of suspected faults restored only the rows that differed from a backup. The job continued with a warning, because one row was as old as its marker.

Any difference from the checksum now fails the next commit. A committer's first commit scans a table of up to 1,000,000 rows; scanning every table there would delay each failover by the
scan of the largest sink. In a larger table, or while the job runs, the background scan finds the difference. The cost is that a consumer that edits a written column needs `sink.outside-changes` = `allow`.

Under `allow` no fix exists: a restore and the consumer's own statements can leave equal tables, as shown above.

`PostgresChecksumModelTest` now requires a conflict after every outside change, and `OutsideChangeTest.reportsAnEditedSinkAndStopsAtTheNextCommit` covers the background scan.
