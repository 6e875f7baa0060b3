# answers-13: An overwrite that copied rows with DATE_SUB was refused

- **Found by:** an independent model tester of the SQL and file fixes.
- **Symptom:** `DATE_SUB(day, 7)` was refused. Conversely, `day + 0` counted as a copy to other partitions, and kept filtered
  rows.
- **Cause:** The fix of tables-6 used a list of functions, which lacked `DATE_SUB`, and ignored their arguments.
- **Fix:** A shift needs a nonzero constant offset that no nested offset opposes, or a nonempty concatenated constant. `LAST_DAY`,
  `COALESCE` and a computed offset may keep the partition, so they are checked.
- **Test:** `DeltaSinkPlanningTest.treatsOnlyNonzeroConstantOffsetAsOtherPartition` and `refusesOverwriteThatFiltersOutPartition`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
