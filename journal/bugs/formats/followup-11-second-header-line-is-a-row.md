# followup-11: a second CSV header line is returned as a row

**Found by** an independent model tester of the fixes to the readers.

**Symptom.** Without a column list, `,cents,city` above `depot,sum,first` becomes the header, and the names become a row, as in 272d3c3b.

**Cause.** The check needed a majority of numeric columns as evidence of group labels, and took any value for proof of a row.

**Fix.** One column that differs suffices, and a value shows a row only if the column has values of its kind. readers-9 and formats-3 have the rules.

**Test.** `TextVariantsTest.refusesGroupLabelsAsInferredHeader`, `asksWhetherRecordWithOnlyDeclaredNameIsTitle` and `infersHeaderAboveRecordThatResemblesRows`.
