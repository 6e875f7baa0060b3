# functions-8: A named window had other keys in QUALIFY and ORDER BY

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `QUALIFY RANK() OVER w = 1` kept a row whose `RANK() OVER w` was 2.
- **Cause:** The window's syntax was bound in the scope of each use, where an alias can hide a column.
- **Fix:** The keys in the WINDOW clause never see aliases.
- **Test:** `QueryStructureTest`.
