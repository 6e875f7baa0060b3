# answers-4: An overwrite kept an emptied partition that a join had selected

- **Found by:** an independent model tester of the SQL and file fixes.
- **Symptom:** `WHERE day IN (SELECT ...) AND id NOT IN (SELECT ...)` succeeded and kept the rows of a partition that it had
  emptied.
- **Cause:** The commit knows only constant conditions on partitions, so `FilteredCopies` omitted the check after a join on
  partition columns.
- **Fix:** `EmptiedPartitionCheck` adds a branch to the plan that repeats the conditions and joins on the partition values
  (`PartitionSelection`), and fails for a selected partition without output rows. Cost: such a query scans the partition columns
  again, and its output has a second consumer.
- **Test:** `DeltaSinkPlanningTest.failsOverwriteThatFiltersOutPartitionSelectedByJoin` and
  `runsOverwriteThatWritesAllPartitionsSelectedByJoin`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
