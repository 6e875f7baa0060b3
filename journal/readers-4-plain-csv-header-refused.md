# A plain CSV header was refused because of an ordinary value

**Found by** an independent model tester of file readers.

**Symptom.** `NA` in the first row of an export with an index, or `DEPOT` beside the declared column `depot`, required `csv.skip-lines`.

**Cause.** One text above a number counted as a name, and only plain numbers and dates marked a record as a row.

**Fix.** Exponents, ISO timestamps, email addresses and URLs mark a row too. If only the first field is unnamed, most other fields
must have text above a number. An early row of plain text with a declared name is still refused, since it has the form of a header below a title.

**Test.** `TextVariantsTest.infersHeaderWithUnnamedTextIndex` and `readsRowWithColumnNameBesideTimestampOrAddress`.
`ordinary_text_file_is_refused.py` shows the remainder.
