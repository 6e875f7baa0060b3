# A table that was swapped during a commit took the original's marker

Found by an independent model tester of backups and restores. The job continued on an older copy of its totals.

**Cause.** The marker was read before the table was locked, and written for the new table.

**Fix.** A commit locks the table first.

**Test.** `PostgresCommitTest.detectsAnOutsideChangeThatIsUncommittedWhenTheCommitStarts`.
