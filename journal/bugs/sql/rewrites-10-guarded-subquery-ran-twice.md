# rewrites-10: A guarded random subquery had two values in one row

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** `g < 0 OR (SELECT RAND() / ...) BETWEEN 0.6 AND 0.4` was true for a sixth of the rows.
- **Cause:** A guarded subquery was planned again for each use.
- **Fix:** A use whose guard implies an earlier one reuses its value. Any other use of a random subquery takes the earlier value in the rows that have one.
- **Test:** `QueryStructureTest.givesExpectedRows`.
