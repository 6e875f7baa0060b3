# A resume accepted the exchanged operands of a self-join

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** After `a.version > b.version` had become `b.version > a.version`, a total was -460.

**Cause.** Both inputs of a self-join had equal column digests in its residual condition.

**Fix.** The build columns are marked there. The columns of a repeated join with one table are numbered too.

**Test.** `ResumedStreamTest.refusesExchangedColumnsOfSelfJoin`.
