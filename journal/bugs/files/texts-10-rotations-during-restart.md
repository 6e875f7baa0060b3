# Two rotations of equal logs during a restart failed a stream job

**Found by** an independent model tester of file formats and sources.

**Symptom.** The unread `scans.json.1` was reported as a possible copy of `scans.json`.

**Cause.** The newer file was read first, and the rotated name counted as derived from it.

**Fix.** A file with a rotation counter is no copy of one that was created after its last change. Without creation times, as on S3, the job still stops.

**Test.** `DirectoryReaderTest.readsEqualRotatedLogThatIsOlderThanCurrentOne`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
