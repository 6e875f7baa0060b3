# functions-27: HAVING read an alias in a repeated grouping key

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `SELECT a / 100 AS a ... GROUP BY a / 100 HAVING a / 100 > 1` divided twice.
- **Cause:** An alias hid every column that was not itself a key.
- **Fix:** The condition is first bound as in standard SQL, and with the aliases only if that fails. SQL version 0 keeps the earlier rule.
- **Test:** `QueryStructureTest` and `InitialSqlVersionTest`.
