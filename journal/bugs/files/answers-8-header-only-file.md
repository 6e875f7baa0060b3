# A file with only a header record failed a stream job

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** The job ended with `INPUT_CHANGED`.

**Cause.** The fix of K5 took one common line for a possible copy.

**Fix.** After the timeout, a file is read if only one short line repeats, the names are unrelated, and files with that line differ. Two
equal files of one line still stop the job while no longer file starts with that line, because they look like a slow move.

**Test.** `DirectoryReaderTest.readsFilesWithOnlyHeaderRecord`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
