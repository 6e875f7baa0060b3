# A stream job resumed on rows from an older dump

Found by an independent model tester of backups and restores. After `TRUNCATE` and `pg_restore --data-only`, a total was 100
instead of 200.

**Cause.** The marker is in another table, and the only check was whether any row exists.

**Fix.** An upsert stores a checksum of up to 32 of its keys' rows. If no row is as old as the marker, by `xmin`, the next commit
scans the table and compares them. That costs a few queries per commit, and also stops a job after an outside update of all rows
that changes the sample. A full checksum would forbid all outside changes; the sample misses a dump in which those keys are equal.

Consumers may delete and update appended rows, so their absence proves nothing. An append stores the hashes of 32 of its rows and of
the table's first 32 rows. The table counts as restored if all rows are rewritten, the former are gone, and one of the latter is
back unchanged. An update can do that too, so this check also needs a `TRUNCATE` or other DDL; see delivery-1.

**Still open.** That misses a dump that has rows equal to the sampled ones, or none of the first rows, and it cannot sample a view
or rows that a trigger changes. An exact check has to count all rows, and so would forbid consumers to delete any.

With this and the other new checks of markers and locks, the median of 400 upserts of 100 rows rose from 11 ms to 18 ms, in one
run over loopback on four cores of a shared machine.

**Test.** `PostgresCommitTest.continuesOnReloadedRowsOnlyIfTheyAreCurrentOrConfirmed` and
`appendsContinueAfterAConsumerButNotOnOlderRows`.
