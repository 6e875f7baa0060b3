# sql-5: LIMIT without ORDER BY did not return the first rows of the files

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** If the script read the table twice, the limit returned the smallest rows. The other trigger is that of
  batch-2.
- **Cause:** `EarlyLimit` skipped a shared scan, and an OFFSET without a LIMIT.
- **Fix:** The limit gets its own copy of the scan and its projections. A nondeterministic view or source is still computed once, and
  passes the positions of its rows on. Cost: the first rows of the table are read twice.
- **Test:** `StagePlannerTest.limitsRowsInTheOrderOfTheFiles` and `EarlyLimitTest`.
