# retest-9: An anti join before an outer join kept erased rows

- **Found by:** an independent model tester of the fix of overwrites-3.
- **Symptom:** `parcels LEFT JOIN erasures e ON ... LEFT JOIN scans ON ... WHERE e.id IS NULL` succeeded, and kept a day of `scans` that it had emptied.
- **Cause:** `RowFilterRemoval` removed conditions on the key from the other table, but not joins on it.
- **Fix:** It also ignores a join on the key, and the conditions on the columns that such a join looks up.
- **Test:** `DeltaSinkPlanningTest.failsJobThatEmptiesSelectedPartition`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
