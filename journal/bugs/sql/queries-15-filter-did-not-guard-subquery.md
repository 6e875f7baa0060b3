# queries-15: FILTER did not guard a subquery in an aggregate

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** The subquery divided by zero for a row that FILTER removed.
- **Cause:** The operands were translated without a guard.
- **Fix:** An operand with a subquery is wrapped in a CASE on the filter. A guard repeats its condition, so a condition
  with a Java function or `RAND` is first stored in a column.
- **Test:** `QueryStructureTest` and `UserFunctionTest.skipsDivisionForRowsThatDoNotNeedSubquery`.
