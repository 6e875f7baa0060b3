# JSON envelopes were read as rows of NULLs

**Found by** an independent model tester of file formats.

**Symptom.** pandas exports and paged downloads gave one row of NULLs.

**Cause.** Only a single record with a top-level array of objects was refused.

**Fix.** `EnvelopeDetector` refuses a file in which no record has a column while nested values have the columns' names.

One file cannot show whether a record with scalar fields and one nested column name is an envelope or another event type (answers-11). The
table's other files can: planning refuses it unless a sampled record has one of the columns. That costs one more read per scan.

**Test.** `TextVariantsTest.refusesEnvelope`.
`refusesTableWhoseFilesHaveColumnOnlyInNestedValues` covers the table's check.
