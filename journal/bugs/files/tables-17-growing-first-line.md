# A file that only grew failed the job as replaced

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** A file with one blank line got an event after a minute, and the job failed.

**Cause.** The file was claimed with the checksum of an unfinished first line.

**Fix.** A blank file gets no position. A position within a first line that has since been continued is removed, and the line is read whole.

**Test.** `DirectoryReaderTest.readsFirstLineThatIsCompletedAfterTimeout`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
