# An inferred CSV table could not read an added column

**Found by** an independent model tester of file formats.

**Symptom.** `SELECT *` failed in the files that lacked it.

**Cause.** Workers see the inferred columns as declared ones, which every header must have.

**Fix.** A split says that its schema is inferred, and a missing column is then NULL.

**Test.** `TextVariantsTest.readsInferredColumnThatOnlySomeFilesHave`.
