# functions-14: Aggregates ordered nested values by their stored bytes

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `ARRAY_AGG` of rows started with line 256 instead of 1.
- **Cause:** Only MIN, MAX and the rank of MAX_BY got order keys.
- **Fix:** ANY_VALUE, MIN_BY and MAX_BY select among order keys, and a sorting aggregate gets those of its arguments as last
  sort keys. The planner checks DISTINCT against ORDER BY, before it adds these keys. A stream job of an earlier release
  keeps the earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
