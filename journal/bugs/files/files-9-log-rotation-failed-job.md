# An ordinary log rotation failed a stream job

**Found by** a model-written test of repeated texts in monitored directories.

**Symptom.** A rotation between two scans failed with "repeats text" if the new log started with all text of the old one, such as a header record. It failed
with "replaced or truncated" once it overwrote its oldest file.

**Cause.** A position stayed with its name if the text matched, whatever the inode showed. Any other file under a known name counted as a replacement.

**Fix.** A position leaves its name if its inode is listed elsewhere, or if the name has another position's inode. A name with a rotation counter that
another known file has taken counts as deleted.

**Test.** `DirectoryReaderTest.continuesEqualLogsThroughRotationWithDelayedCompression`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
