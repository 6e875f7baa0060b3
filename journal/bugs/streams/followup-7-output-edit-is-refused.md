# followup-7: an edit of only an output was refused as a changed condition

**Found by** an independent model tester of the fixes to streams.

**Symptom.** A resume that changed `cents` to `cents + fee` was refused if the joined table passed through a window or a `LIMIT`. 272d3c3b accepts it.

**Cause.** The digest of a window, a sort or a union covered all columns that pass through it.

**Fix.** `StatelessDerivations` describes the rows and each column separately. A sorted column depends on the sort keys before it, including the tie breakers.
An edit is therefore refused only if its new column decides a tie before a column that the condition reads, which can select other rows.

**Test.** `ResumedStreamTest.comparesConditionsOnBoundedTables`.
