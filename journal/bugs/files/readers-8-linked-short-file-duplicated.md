# A move by link and deletion duplicated a short file with recurring text

**Found by** an independent model tester of file readers.

**Symptom.** One of two equal files was read again under its new name.

**Cause.** A third file with a text was read at once, whatever its metadata showed.

**Fix.** A file with the original's inode, or with its modification time and a later creation time, waits for 60 s. The creation time
excludes equal files that were written within one clock tick. A copy on S3 has no such evidence (K5).

**Test.** `DirectoryReaderTest.continuesLinkOrCopyWithTimeOfRecurringText`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
