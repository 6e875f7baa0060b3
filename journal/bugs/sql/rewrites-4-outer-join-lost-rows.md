# rewrites-4: An outer join on a random subquery lost rows

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** A `LEFT JOIN` returned about half of its left rows.
- **Cause:** The fix of functions-9 assumed that equal rows have equal matches, and its check for determinism ignored subqueries.
- **Fix:** A join with a nondeterministic subquery is not rewritten.
- **Test:** `QueryStructureTest.givesExpectedRows`.
