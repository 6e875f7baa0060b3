# functions-5: An aggregate's argument failed for rows that FILTER excludes

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `SUM(cents / n) FILTER (WHERE n > 0)` failed with DIVISION_BY_ZERO.
- **Cause:** All operands were projected for all rows.
- **Fix:** An argument or sort key that can fail is evaluated under the filter. A stream job of an earlier release keeps the
  earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
