# sql-10: Some casts and functions failed below a join

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** A pattern column or a narrowing cast failed for a row that the join removes.
- **Cause:** Only a list of functions counted as partial, and equal digit counts made a cast safe.
- **Fix:** `PartialCalls` assumes that a function validates each variable argument after its first, and covers rounding, REAL
  and nested casts. In a batch job such a conjunct also stays above UNNEST.
  Cost: such a filter is evaluated before and after the join. A stream job of an earlier release keeps the
  earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
