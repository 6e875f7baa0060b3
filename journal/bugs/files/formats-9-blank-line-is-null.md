# A blank line in a file of one column was always NULL

**Found by** an independent model tester of file formats.

**Symptom.** `NOT IN` over a typed list of ids matched nothing.

**Cause.** The field count was tested before the blank line.

**Fix.** `csv.skip-empty-records` decides, and the error asks for it if it is unset. The writer quotes a lone NULL of a non-string type; a
lone NULL string remains a blank line.

**Test.** `TextVariantsTest.asksWhatBlankLineOfSingleColumnMeans`.
