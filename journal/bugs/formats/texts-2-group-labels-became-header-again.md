# CSV group labels became the header again

**Found by** an independent model tester of file formats and sources.

**Symptom.** The names below `Site,Actual,,Plan,` were returned as a row.

**Cause.** The fix of readers-9 took a number above an empty column, or one recurring word, for proof of a row.

**Fix.** An empty column is no evidence. A record that fills a gap between names is a row only if its first field is a value of its column, or one of its texts is in most rows.

**Test.** `TextVariantsTest.refusesGroupLabelsAsInferredHeader`.
