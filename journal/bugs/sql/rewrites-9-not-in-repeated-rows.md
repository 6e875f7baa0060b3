# rewrites-9: A wide NOT IN repeated each row for thousands of null masks

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** NOT IN of a unique key and 12 nullable fields did not finish for 200,000 rows.
- **Cause:** The fix of K22 crossed each input with all masks of the other.
- **Fix:** Above four fields, a row gets only the masks of the rows that can match its first two fields. Many masks behind two unselective fields remain slow.
- **Test:** `QueryStructureTest.joinsRowsWithManyNullMasks`.
