# rewrites-5: An outer join on a subquery became a cross join

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** `ON x.id = (SELECT MAX(CAST(...)) ...)` did not finish for 200,000 rows.
- **Cause:** The fix of functions-9 computed the subquery after the join.
- **Fix:** That rewrite is undone for a subquery in a join key, which can therefore again fail for a row without a match.
- **Test:** `QueryStructureTest.keepsJoinKeyWithFallibleSubquery`.
