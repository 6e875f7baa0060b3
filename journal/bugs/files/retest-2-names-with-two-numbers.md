# A title above names with two numbers became the header

**Found by** an independent model tester of the fixes to file sources.

**Symptom.** Names such as `PM2.5` were returned as a row.

**Cause.** The fix of texts-4 took such words for postcodes or telephone numbers.

**Fix.** That exception is removed, so such a value in the first row needs `csv.skip-lines` again.

**Test.** `TextVariantsTest.refusesGroupLabelsAsInferredHeader`.
