# The names of a grouped CSV header were returned as a row

**Found by** an independent model tester of file readers.

**Symptom.** Below `,Sales,,Cost` or `Sender,,Receiver,`, the names became a row.

**Cause.** The check needed names without a number above a row with one.

**Fix.** Counting runs of empty fields missed `Sender,,Receiver`. Now a second record needs `csv.skip-lines` if it fills any unnamed field but the first, or differs in kind from
a column of values, unless it resembles the rows below it or another sampled file settles the header. That also covers titles without empty fields, of several lines, and of one field above another delimiter.
The cost is that error for a plain file whose first row is such an outlier.

A first record that names every field, apart from an index, above only words is the header. Every plain table of words has that form. So does a table with one outlier,
if the further lines of a title resemble the rows. `formats/csv_title_becomes_header.py` shows the limit.

**Test.** `TextVariantsTest.refusesGroupLabelsAsInferredHeader`, `readsRandomTablesAndNeverTakesTheirTitlesForHeaders`,
`infersHeaderAboveRecordThatResemblesRows` and `infersHeaderThatAnotherFileSettles`.

**Why the rest has no fix.** `Report,January` above `depot,city` and `North,Rome` has the same form as the plain table `depot,city` above `East,Lyon` and `North,Rome`: equal field counts, distinct words and no empty field. Only the meaning of the words differs. Refusing the first would refuse every table of text columns whose columns are inferred. Declared columns settle it.
