# A long copy that paused after its first line counted twice

**Found by** an independent model tester of the fixes to file sources.

**Symptom.** `export-2.json` was read although it became a copy of `export-1.json`.

**Cause.** The fix of texts-5 let any numbered file of one line wait for only 2 s.

**Fix.** It waits for 60 s again. Only the name from which the original was rotated keeps the 2 s (texts-9).

**Test.** `DirectoryReaderTest.waitsForLongCopyThatPausesAfterItsFirstLine`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
