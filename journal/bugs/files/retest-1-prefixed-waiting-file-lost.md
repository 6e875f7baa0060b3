# A deleted waiting file was lost silently

**Found by** an independent model tester of the fixes to file sources.

**Symptom.** `north-east.json` was deleted while it waited beside `east.json`, without an error.

**Cause.** The fix of texts-5 took an added prefix for proof of a copy.

**Fix.** That exception is removed, so a temporary copy under such a name stops the job again.

**Test.** `DirectoryReaderTest.reportsDeletedWaitingFileWhoseNameAddsPrefix`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
