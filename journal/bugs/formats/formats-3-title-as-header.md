# A title with a column name became the header

**Found by** an independent model tester of file formats.

**Symptom.** A column was read from another field.

**Cause.** Any record with one matching name was accepted.

**Fix.** An incomplete or mostly empty header is compared with the next 32 records. A better one is used if only title-like records precede
it; otherwise the error asks for `csv.skip-lines`.

A title still passed if it had the only declared name, and a list of signs of a title kept missing cases. `HeaderEvidence` reverses the question: a later
record with as many declared names may be the header unless something shows that it is a row. That is a value like those below it, a preceding record that
is too full for a title line, or a word that recurs in its field. A record that only repeats the header after other rows stays a row (answers-6).

**Cost.** A file of two columns of words needs `csv.skip-lines` if its only declared name is also a value in the first 32 rows. It has the same form as a
title of several lines with a label and a value each.

**Test.** `TextVariantsTest.skipsTitleThatHasColumnName`, `asksWhetherRecordWithOnlyDeclaredNameIsTitle` and `readsValueThatEqualsColumnName`.
