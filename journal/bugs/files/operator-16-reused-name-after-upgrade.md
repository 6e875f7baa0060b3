# A reused file name failed the job after the upgrade

**Found by** an independent model tester of operator procedures.

**Symptom.** A restart reported a correctly read file as replaced.

**Cause.** Positions of f316c2a are held by all readers, so none recorded that the file was missing.

**Fix.** Reader 0 records it under a separate key. For checkpoints of 272d3c3b, a position counts as missing if a newer one has its name.

**Test.** `DirectoryReaderTest.remembersThatPositionKeyedByNameIsMissing`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
