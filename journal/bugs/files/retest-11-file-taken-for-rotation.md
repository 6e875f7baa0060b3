# A numbered file was lost as the rotation of another directory's file

**Found by** an independent model tester of the fixes to file sources.

**Symptom.** A file with a recurring text was skipped if an equal file without a number was deleted in another directory.

**Cause.** The fix of texts-9 compared only the start of the file names.

**Fix.** A rotation keeps the directory, and its number directly follows the original's name.

**Test.** `DirectoryReaderTest.neverTakesFileOfOtherProducerForRotation`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
