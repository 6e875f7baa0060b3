# A kept plan joined the earlier rows of a table

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** After new rates had widened a joined Delta table's column, the resume of an unchanged script billed 909 instead of 1,209, without a warning.

**Cause.** The new type changed the state's description, so the job kept its previous plan. A scan of that plan got new splits only from a scan with the same column types, and otherwise kept its old ones.

**Fix.** Such a resume is refused unless the job retains the table. The error lists the former columns, which the script can declare if they hold the current values.

**Test.** `ResumedStreamTest.keptPlanNeverReadsEarlierRowsOfTableThatItMustReload`.
