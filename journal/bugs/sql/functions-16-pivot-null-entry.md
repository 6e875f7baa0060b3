# functions-16: The NULL entry of a PIVOT list matched no row

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** The column for `NULL AS unassigned` was always NULL.
- **Cause:** The entry was compared with `=`.
- **Fix:** A NULL entry is tested with IS NULL.
- **Test:** `QueryStructureTest`.
