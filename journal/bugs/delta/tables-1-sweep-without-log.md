# The sweep deleted committed files when it found no log

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** A table that was being moved on S3 lost its data files.

**Cause.** `StagingCleaner` took a missing or older log for one that refers to no file.

**Fix.** The publisher passes the last published commit of each of the job's owners, and the cleaner deletes nothing unless the same
snapshot holds their markers. Uncommitted files stay in that case.

**Test.** `DeltaFileRetentionTest.keepsStagedFilesIfLogLacksPublishedCommit`.
