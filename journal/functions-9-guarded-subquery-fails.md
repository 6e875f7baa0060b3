# functions-9: A subquery failed for rows that an earlier operand had decided

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `CASE WHEN n > 0 THEN (SELECT ... / n) END` failed with DIVISION_BY_ZERO, as did a lateral subquery before
  `WHERE n > 0`.
- **Cause:** A correlated subquery was computed for the parameters of all outer rows.
- **Fix:** If a subquery can fail, its domain has only the rows that pass the enclosing CASE, AND, OR and COALESCE operands,
  and the filters that are later pushed to the outer rows. An uncorrelated subquery is still computed once in any case. A
  subquery in the condition of an outer join is guarded only by operands that read its own input and have no
  subquery. `system-tests/known-issues` shows both remaining cases. A stream job of an earlier release
  keeps the earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
