# A small file that returned with more lines was read twice

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** The sink had 101 rows instead of 51.

**Cause.** A returned file needed its old version or 1 KiB of text.

**Fix.** The old path with all of the old text and more continues the position at any size.

**Test.** `DirectoryReaderTest.continuesSmallFileThatReturnsGrown`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
