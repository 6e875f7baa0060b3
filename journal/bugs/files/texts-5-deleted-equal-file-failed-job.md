# The deletion of a header-only or equal file failed a stream job

**Found by** an independent model tester of file formats and sources.

**Symptom.** Retention, or the removal of a temporary copy, ended the job with `INPUT_CHANGED`.

**Cause.** The fix of K5 ignored that a file had grown beside its original, let a numbered header record wait for 60 s, and took `backup-1.json` for possible input.

**Fix.** Such growth confirms a file. Exceptions for the other two cases gave silent wrong answers, and were removed (retest-1, retest-3). The deletion of one of two equal
files still stops the job, because a slow move makes the same operations and would count twice silently.

**Test.** `DirectoryReaderTest.confirmsFileThatGrowsBesideItsOriginal`.
`deleted_equal_file_stops_job.py` shows the remainder.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
