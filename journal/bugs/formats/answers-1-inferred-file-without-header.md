# A file of an inferred CSV table was read as rows of NULLs

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** A sampled file with a title or without a header gave NULLs and no error.

**Cause.** The fix of formats-14 made missing columns NULL, and inference took any first record for further columns.

**Fix.** Inference refuses sampled headers that share no name, and a file in which a later record fits another header better. Files outside
the sample already had both checks. Files with disjoint columns need separate tables.

**Test.** `TextVariantsTest.refusesInferredFileThatDoesNotStartWithHeader`.
