# A title with a column name became the header

**Found by** an independent model tester of file formats.

**Symptom.** A column was read from another field.

**Cause.** Any record with one matching name was accepted.

**Fix.** An incomplete or mostly empty header is compared with the next 32 records. A better one is used if only title-like records precede
it; otherwise the error asks for `csv.skip-lines`.

**Test.** `TextVariantsTest.skipsTitleThatHasColumnName`.
