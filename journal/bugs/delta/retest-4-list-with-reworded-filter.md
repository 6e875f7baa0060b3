# retest-4: An overwrite kept erased rows if its partition list repeated the filter in another form

- **Found by:** an independent model tester of the fix of overwrites-2, which caused it.
- **Symptom:** `amount < 15 AND day IN (SELECT day FROM scans WHERE 15 > amount)` succeeded and kept an emptied day.
- **Cause:** The two filters were compared as expressions.
- **Fix:** That fix is undone. A list depends on the filter if both read the same column.
- **Test:** `DeltaSinkPlanningTest.failsJobThatEmptiesSelectedPartition`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
