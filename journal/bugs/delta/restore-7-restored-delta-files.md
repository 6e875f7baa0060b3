# A restore from a backup failed the jobs that read a Delta table

**Found by** an independent model tester of backups and restores.

**Symptom.** After `tar`, jobs failed with `INPUT_CHANGED`, also on a resume.

**Cause.** Plans pinned the modification time or entity tag of immutable files.

**Fix.** Reads of Delta data files and stored file lists check only the length. This applies to existing plans too.

**Test.** `DeltaFileRetentionTest.readsPlannedFilesAfterRestoreFromBackup`.
