# drops-1, markers-5: a job with unpublished rows cannot be resumed after an ALTER TABLE of its sink

**Found by** a model's reading of the code, and by an independent model tester of recent fixes.

**Symptom.** A Delta sink lost a column that its stream job does not write, or got a property such as `delta.enableDeletionVectors`. If the job then failed with unpublished rows, every resume was refused with "resume it with that table's columns and keys unchanged". A dropped column cannot be put back. e39a200f has the same fault.

**Cause.** `StreamAdmission.checkSinkColumns` compared `TableDefinition.write_format`, which describes the whole table at the time of planning.

**Fix.** The comparison omits it. `PlannedFormatCheck` compares the stored names of each staged file with the table at the commit, and the committer writes the files of an upsert itself.

**Test.** `ResumedColumnsTest.publishesUnpublishedRowsAfterUnwrittenSinkColumnsAreDropped`.

**Limit.** An edited script gets the columns that were added to its sink, and is still refused while rows are unpublished. Resume the unchanged script first, or drop those columns. `refusesEditWithUnpublishedRowsAfterSinkGainsColumn` shows that.
