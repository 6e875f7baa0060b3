# A stream job continued after another engine replaced its table

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** The job stayed `RUNNING` without its earlier results.

**Cause.** `RollbackDetector` checked replacements only for upserts, and accepted every overwrite with a predicate and every rewrite.

**Fix.** A replacement stops appending jobs too. A conditional overwrite that removes all files of an upserted table stops the job unless
one of their keys is in the new files. Counting files alone would have stopped a job after the correction of one row in a table of one file.

**Test.** `DeltaConflictTest.stopsAppendStreamAfterOutsideReplacement` and `stopsUpsertStreamOnlyAfterRewriteThatKeepsNoKey`.
