# followup-10: equal short files were lost or counted twice

**Found by** an independent model tester of the fixes to the readers.

**Symptom.** Equal numbered files from one archive waited for 60 s as copies, and were lost if they were deleted sooner. A file with recurring text counted twice after a move from `state=new/` to `state=done/`.

**Cause.** The fix of readers-8 took any preserved modification time as evidence of a copy. That of readers-7 took any two partitions as one producer's series.

**Fix.** A modification time or a file name is evidence of a copy only if no third file with the text has it. Files that still wait count as third files. A short
file that has only the time of a long deleted one stops the job, and one that is deleted while it waits is lost input. K5 has the whole rule.

**Test.** `DirectoryReaderTest.readsEqualFilesWithOnePreservedTime`, `readsEqualFilesOfArchiveThatAreDeletedSoon`,
`stopsAtShortFileThatHasOnlyTheTimeOfDeletedOne` and `continuesRecurringTextMovedBetweenPartitions`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
