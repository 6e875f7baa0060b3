# A plain CSV header was refused because of an ordinary value

**Found by** an independent model tester of file readers.

**Symptom.** `NA` in the first row of an export with an index, or `DEPOT` beside the declared column `depot`, required `csv.skip-lines`.

**Cause.** One text above a number counted as a name, and only plain numbers and dates marked a record as a row.

**Fix.** `HeaderEvidence` compares the record with the whole sampled column (formats-3, readers-9), and a preceding complete row settles it.

What is still refused is ambiguous. `depot,location` above `HH,depot` differs only in its words from the title `depot,Hamburg` above the header `id,depot`, and the
two readings give different rows. The error names both records and `csv.skip-lines`.

**Test.** `TextVariantsTest.infersHeaderWithUnnamedTextIndex`, `readsValueThatEqualsColumnName` and `readsRowWithColumnNameBesideTimestampOrAddress`.
