# followup-10: equal short files were lost or counted twice

**Found by** an independent model tester of the fixes to the readers.

**Symptom.** Equal numbered files from one archive waited for 60 s as copies, and were lost if they were deleted sooner. A file with recurring text counted twice after a move from `state=new/` to `state=done/`.

**Cause.** The fix of readers-8 took any preserved modification time as evidence of a copy. That of readers-7 took any two partitions as one producer's series.

**Fix.** A shared time is no evidence between numbered files, or with `source.on-repeated-text` = `read`. An equal file name in a partition that differs in more than numbers always waits. By default, equal files with other names are still lost if
they are deleted within 60 s (K5).

**Test.** `DirectoryReaderTest.readsEqualFilesWithOnePreservedTime` and `continuesRecurringTextMovedBetweenPartitions`; both fail without the fix.
