# An equal short file in another partition failed the job

**Found by** an independent model tester of file readers.

**Symptom.** `depot=B/1.json` repeated `depot=HH/1.json`, or `scans.tue.json` repeated `scans.mon.json`, and the job failed.

**Cause.** Both names counted as derived from the original, like those of archives.

**Fix.** Paths that differ in partition values form a series, and a differing name part before `.json` is no extension. Both files are read after 60 s.

**Test.** `DirectoryReaderTest.readsEqualShortFileByDefault`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
