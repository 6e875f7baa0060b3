# Two kinds of moves failed a stream job

**Found by** an independent model tester of file formats and sources.

**Symptom.** Moved files with one length and a long header record, and a short file that returned with more lines, counted as undecided.

**Cause.** The fix of K5 took the head and length of an unread file for its text, and required the inode of any short file.

**Fix.** An unread long file is compared by the checksum of its whole text. The old path with several old lines and more continues the position again.

**Test.** `DirectoryReaderTest.continuesMovedFilesWithOneLengthAndLongHeader` and `continuesShortFileThatIsRecreatedWithMoreLines`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
