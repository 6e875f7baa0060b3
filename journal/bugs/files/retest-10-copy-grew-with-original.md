# A copy that grew with its original counted twice silently

**Found by** an independent model tester of the fixes to file sources.

**Symptom.** The deletion of the original raised no error.

**Cause.** Growth confirmed a file by the position of its original, which had not been read again yet.

**Fix.** The original must be unchanged in a new request for its metadata.

**Test.** `DirectoryReaderTest.stopsIfCopyGrowsTogetherWithItsOriginal`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
