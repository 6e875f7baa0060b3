# JSON envelopes were read as rows of NULLs

**Found by** an independent model tester of file formats.

**Symptom.** pandas exports and paged downloads gave one row of NULLs.

**Cause.** Only a single record with a top-level array of objects was refused.

**Fix.** `EnvelopeDetector` refuses a file in which no record has a column while nested values have the columns' names.

A record with scalar fields and one nested column name may be an envelope or another event type (answers-11). A second attempt let the table's other files
decide, by a sample at planning. That read envelopes beside ordinary files as NULLs, and refused tables whose ordinary files were outside the sample (readers-3).

The sample is removed. Each file is refused if the two readings differ: the query reads the nested column, or the nesting may change the row count. A word
under the name of a numeric column shows that it is not that column. The cost is that a file of only such other events needs one of their own fields declared.

**Test.** `TextVariantsTest.refusesEnvelope`, `refusesFileThatHasColumnOnlyInNestedValues` and `readsOtherEventTypeThatNestsColumnName`.
