# The rotation of a log without events failed a stream job

**Found by** an independent model tester of file formats and sources.

**Symptom.** `scans.json.1` was reported as a possible copy of the next `scans.json`.

**Cause.** A log with only its header record waited for 60 s as a partial copy of its predecessor, and was rotated meanwhile.

**Fix.** It waits for 2 s, so it has a position that follows the rotation. A name that adds a number to that of a disappearing file
shows a move even for a recurring text.

**Test.** `DirectoryReaderTest.readsHeaderRecordOfNewLogBeforeNextRotation`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
