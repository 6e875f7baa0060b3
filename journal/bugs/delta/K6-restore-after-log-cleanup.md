# An outside RESTORE was missed once its log files were deleted

**Found by** the project's own review of Delta conflicts; an independent model tester reproduced it.

**Symptom.** A resumed job continued without its rows.

**Cause.** `RollbackDetector` stopped at the first missing commit file and reported nothing.

**Fix.** Each stream commit records a hash of the last file that it adds in a `txn` action, which survives checkpoints, and the job's
compaction updates it. If commit files are missing and that file has not outlasted them, the job stops until it is resumed with
`sink.on-data-loss`. An outside compaction followed by a log cleanup looks the same and also stops the job. A table is protected from its
first commit by this version.

**Test.** `DeltaConflictTest.stopsStreamOnlyIfDeletedVersionsRemovedItsLastFile`.
