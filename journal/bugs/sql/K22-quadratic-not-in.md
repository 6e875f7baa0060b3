# K22: NOT IN of several columns with NULLs took quadratic time

- **Found by:** the developers' notes on subqueries; an independent model tester of the clients reproduced it.
- **Symptom:** `(a, b) NOT IN (SELECT ...)` over 600,000 rows did not finish if half of the values of `b` were NULL.
- **Cause:** Each row with a NULL was compared with all rows of the other input.
- **Fix:** `NullableRowJoin` repeats each row for each distinct null mask of the other input, and needs one hash join for any number of
  fields. An earlier fix had one join per combination of NULLs, and therefore stopped at three fields. Cost: rows are repeated once per mask.
- **Frames:** `DISTINCT` and percentile frames read every row of every frame if their distinct values or ranks were refused memory. The values
  are now read from the frame's own rows instead. After 64 reads per row, the ranks take memory beyond the task's share. Cost: 20 bytes per row
  instead of 16 (`SpilledFrameTest`). Under `EXCLUDE`, the counts follow each part of the frame (`GrowingFrameTest`).
- **Remaining:** Ranks that exceed the worker's memory, because their accesses are random; a loop inside the JDK.
- **Test:** `QueryStructureTest.joinsRowsWithNullsOnTheirOtherFields`, and its comparisons of row IN with PostgreSQL.
