# A monitored file that was restored from a backup was billed again

**Found by** an independent model tester of backups and restores.

**Symptom.** An older, shorter copy was read after 60 s, and small files from `tar` at once.

**Cause.** A prefix of known text was only deferred, and modification times were compared in nanoseconds.

**Fix.** Times also match in whole seconds. A possible prefix stops the job until `source.on-repeated-text` decides.

**Test.** `DirectoryReaderTest.stopsAtRepeatedTextUntilPolicyIsSet` and `recognizesFileThatIsRestoredWithWholeSeconds`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
