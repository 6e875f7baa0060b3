# rewrites-6: A join in a guarded subquery became a cross join

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** A join on a cast in a subquery behind `OR` did not finish for 200,000 rows.
- **Cause:** The fix of functions-9 put a semi join between the condition and its join.
- **Fix:** The semi join is below the subquery's joins and projections.
- **Test:** `QueryStructureTest.keepsJoinKeyWithFallibleSubquery`.
