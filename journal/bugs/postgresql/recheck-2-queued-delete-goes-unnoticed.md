# recheck-2: a `DELETE` of all rows that waits for a row lock goes unnoticed

Found by an independent model tester of the fixes to stream state and commits. A commit added a key while
`DELETE FROM totals` waited for a client's row lock. The job continued with only the new keys.

**Cause.** A `DELETE` spares the rows that are added after it has started. The commit yielded only to one that it blocked itself.

**Fix.** `DeletionDetector` ends each upsert with `LOCK TABLE ... IN SHARE MODE NOWAIT`. If that succeeds, no other writer is
running, and a later one sees the commit. Otherwise the commit stores a baseline: its transaction id and some earlier keys. The
next commit requires a row that precedes the baseline, and keeps the baseline while a writer of that time is still running.

Waiting for the lock was rejected, because it would cancel autovacuum and let any open transaction stop the job. So was a baseline
for every commit, because the later deletion of all earlier days would then stop a daily job.

**Cost.** Other writers wait for the last round trip of a commit. The first commit that meets a writer or a vacuum is applied twice,
and the server logs each refused lock. Deleting exactly the keys that precede such a commit counts as emptying the table. A
`REPEATABLE READ` transaction that takes its snapshot before a commit and starts its `DELETE` afterwards makes a partial deletion. It
leaves the same rows, with the same `xmin`, as a permitted `DELETE` of the earlier keys, so no check can tell them apart. If the commit has updated any key, PostgreSQL refuses that `DELETE`.

**Test.** `PostgresCommitTest.detectsADeletionOfAllRowsThatSpansCommits` and `upsertsContinueBesideOtherWriters`.
