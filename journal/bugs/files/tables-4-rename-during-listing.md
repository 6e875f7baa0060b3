# A file that was renamed during a listing was read twice

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** A rotating log beside 20,000 old files gave thousands of duplicates.

**Cause.** A listing can miss both names, and the new name was accepted only within two intervals of wall-clock time.

**Fix.** A missing file may be moving for two further listings, however long they take. The count is in the checkpoint. A later match is not
read again without a decision by the user.

**Test.** `DirectoryReaderTest.continuesGrownFileThatSlowListingMissedDuringRename`.

A [contract](../../monitored-file-identity.md) has since replaced this fix and its test. `DirectoryScannerModelTest`, `FileMatcherTest`, `CopyDetectorTest` and `ConcatenationDetectorTest` cover it.
