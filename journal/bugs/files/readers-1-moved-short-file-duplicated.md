# A short file that moved between numbered directories counted twice

**Found by** an independent model tester of file readers.

**Symptom.** `2027-01-08/scans.json` was copied to `2027-01-09/` and deleted 6 s later. Its rows appeared twice.

**Cause.** The fix of files-1 gave 2 s to all paths that differ only in numbers.

**Fix.** An equal file name waits for 60 s again, and is new input after that. The cost is that delay, and a longer
interval in which the deletion of the original counts as a move (K5).

**Test.** `DirectoryReaderTest.continuesShortFileMovedBetweenNumberedDirectories`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
