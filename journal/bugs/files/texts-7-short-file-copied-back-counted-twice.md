# A short file that was copied back counted twice

**Found by** an independent model tester of file formats and sources.

**Symptom.** `scans-7.json` was deleted, and read again when it appeared as `done-scans-7.json.gz` or in another partition.

**Cause.** Any short text with a name of its own was new input once its original had been missing for two listings.

**Fix.** A file with the deleted original's file name or number stops the job, unless the text recurs. Under an unrelated name it is still input, because a producer
that repeats a deleted file makes the same operations (K5).

**Test.** `DirectoryReaderTest.stopsAtShortFileWithTextAndNumberOfDeletedOne`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
