# queries-6: ARRAY_AGG(DISTINCT x ORDER BY x) repeated random values

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** `RAND_INTEGER(2)` gave four elements.
- **Cause:** Since the fix of sql-4, the sort key was a second call.
- **Fix:** With DISTINCT, the sort key is the column of the equal argument.
- **Test:** `QueryStructureTest`.
