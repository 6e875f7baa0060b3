# K22: NOT IN of several columns with NULLs took quadratic time

- **Found by:** the developers' notes on subqueries; an independent model tester of the clients reproduced it.
- **Symptom:** `(a, b) NOT IN (SELECT ...)` over 600,000 rows did not finish if half of the values of `b` were NULL.
- **Cause:** Each row with a NULL was compared with all rows of the other input.
- **Fix:** Each combination of NULLs in the first three fields is a hash join on the other fields. Cost: the plan has 9 joins for two
  fields and 27 for more, instead of 3.
- **Remaining:** With four or more fields, a row with a NULL after the second is joined on the first two only. `DISTINCT` and
  percentile frames are still quadratic when their memory is refused; see [long frames](long-frames.md).
- **Test:** `QueryStructureTest.joinsRowsWithNullsOnTheirOtherFields`, and its comparisons of row IN with PostgreSQL.
