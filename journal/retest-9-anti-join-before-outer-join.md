# retest-9: An anti join before an outer join keeps erased rows

- **Found by:** an independent model tester of the fix of overwrites-3.
- **Symptom:** `parcels LEFT JOIN erasures e ON ... LEFT JOIN scans ON ... WHERE e.id IS NULL` succeeds, and keeps a day of `scans` that it has emptied.
- **Cause:** `RowFilterRemoval` removes conditions on the key from the other table, but not joins on it.
- **Fix:** Not yet attempted. It should bypass a join that reads the key and supplies no needed column, and the conditions on that join's columns.
- **Test:** The expected failure `retest-9`.
