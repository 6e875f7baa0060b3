# A title with a column name became the header

**Found by** an independent model tester of file formats.

**Symptom.** A column was read from another field.

**Cause.** Any record with one matching name was accepted.

**Fix.** An incomplete or mostly empty header is compared with the next 32 records. A better one is used if only title-like records precede
it; otherwise the error asks for `csv.skip-lines`.

A title without empty cells, or of several lines, still passed if it had the only declared name. `TitleHeuristics` now also asks where a later
record without numbers has the name in another field or spelling, precedes numbers, or names a field that later rows fill. A record that only
repeats the name in its own field stays a row, as answers-6 requires; a title of that form has the same bytes as such a file.

**Test.** `TextVariantsTest.skipsTitleThatHasColumnName`.
`asksWhetherRecordWithOnlyDeclaredNameIsTitle` and `readsValueThatEqualsColumnName` cover the later rules.
