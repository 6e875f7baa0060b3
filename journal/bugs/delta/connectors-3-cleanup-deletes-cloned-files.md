# Cleanup deleted files that a shallow clone had made live again

**Found by** an independent model tester of clients and connectors.

**Symptom.** After Spark rolled a table back from its clone, an append deleted live files.

**Cause.** The clone adds a file by its absolute path beside the tombstone of its relative path, and `DeltaVacuum` deleted the file of every
expired tombstone.

**Fix.** A file whose name is live under any path stays. The replay keeps the two paths apart, as Spark does, and a stream job treats
`CLONE` as a restore.

**Test.** `DeltaFileRetentionTest.keepsFileThatCloneAddsByAbsolutePath`.
