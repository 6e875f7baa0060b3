# Another engine's compaction and log cleanup failed an idle stream job

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** The next commit failed with "Cannot verify", although the table was intact.

**Cause.** The fix of K6 had only the job's last file as evidence, and the compaction removed it.

**Fix.** Partial. An idle job checks other writers' versions every hour, or twice per log retention, and records a file that they added as
its last one. That costs one commit, and a scan of the file list per check of a changed table. A job that is stopped from the compaction
until the cleanup still fails resumably. Tombstones are no evidence for it, because they expire before the log by default, and neither are
row counts, which an append can restore. K6 stays fixed, because it lost rows silently.

After a `DELETE` that removes the last file and adds none, the idle job records the table's newest remaining file.

**Test.** `DeltaConflictTest.verifiesCompactionWhileStreamIsIdle`; the known issue `delta/compaction_taken_for_rollback.py`.
`verifiesDeletionOfLastFileWhileStreamIsIdle` covers the deletion.

**Why the rest has no fix.** "Compact the job's rows" and "restore an earlier version, append as many rows, and compact" leave the same checkpoint once the commit files are gone: the job's marker, and files that it has not written. A checkpoint stores neither operations nor `dataChange`. Only the rows differ, and the job keeps no copy or checksum of them, which other writers' appends would invalidate anyway.
