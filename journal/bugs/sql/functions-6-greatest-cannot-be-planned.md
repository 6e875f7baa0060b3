# functions-6: GREATEST(0, x) could not be planned if used twice

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** The query was refused with `The query cannot be planned: null`.
- **Cause:** Calcite compares calls of a symmetrical kind with `reverse()`, which the replacement operators lacked.
- **Fix:** LEAST and GREATEST are their own reverse.
- **Test:** `QueryStructureTest`.
