# The header record of a deleted file stops a job

**Found by** an independent model tester of the fixes to file sources.

**Symptom.** A new file fails the job if it starts with the only line of a deleted file that had its path or number.

**Cause.** The original may have returned with more lines (texts-7).

**Fix.** None. Reading or skipping that line would be a silent guess; `source.on-repeated-text` decides.

**Test.** `DirectoryReaderTest.stopsAtOtherFileWithPathAndFirstLineOfDeletedOne` and `header_of_deleted_file_stops_job.py` show the refusal.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
