# A concatenation counts twice behind unread text

**Found by** an independent model tester of the fixes to the shell and to monitored directories.

**Symptom.** 200 repeated rows, if the first file had an unread line or the concatenation added a line break.

**Cause.** The fix of sources-2 compares only the KiB at the first file's read offset.

**Fix.** It needed a comparison at every later line start, which came with the [contract for monitored files](../../monitored-file-identity.md). The job now stops.

**Test.** `ConcatenationDetectorTest.stopsAtConcatenationOfDeletedFiles`.
