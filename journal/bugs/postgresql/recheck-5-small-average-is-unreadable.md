# recheck-5: publish-6 remains for small averages and large sums

Found by an independent model tester of the fixes to stream state and commits. `SELECT *` failed on an average of
1 / 30,000, which has 24 fractional digits, and on a sum of 10^18.

**Cause.** A `numeric` without a precision was always DECIMAL(38, 20). No fixed scale holds both values.

**Fix.** If the copy finds a value that the inferred type cannot hold, it stores the nearest scale that holds the whole column
(`MeasuredScales`), and the leader plans the job again. Only such a table is scanned again; measuring during planning would make
the leader scan every table. The type can thus differ between runs, but only where the read would have failed. A column whose
values need more than 38 digits together still has to be declared.

**Test.** `PostgresReadTest.infersANumericAgainWithAScaleThatHoldsItsValues`.
