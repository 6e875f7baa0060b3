# retest-6: An incremental load with a LEFT JOIN lookup was refused

- **Found by:** an independent model tester of the fix of overwrites-3, which caused it.
- **Symptom:** `WHERE (p.day = 3 AND p.id > 0) OR p.day = 4` failed for day 1, and so does `WHERE p.id > 2`.
- **Cause:** The check ignored every conjunct that reads the join's key.
- **Fix:** It keeps what such a conjunct implies for the other columns.
- **Remaining:** `p.id > 2` cannot be told from the erasure `p.id <> 2`, and needs the option.
- **Test:** `DeltaSinkPlanningTest.runsOverwriteThatWritesAllSelectedPartitions`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
