# queries-15: FILTER did not guard a subquery in an aggregate

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** The subquery divided by zero for a row that FILTER removed.
- **Cause:** The operands were translated without a guard.
- **Fix:** An operand with a subquery is wrapped in a CASE on the filter. A condition with a Java function still guards no subquery, because a guard evaluates it a second time; see functions-9.
- **Test:** `QueryStructureTest`.
