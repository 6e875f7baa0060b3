# overwrites-3: An overwrite through an outer join kept the rows that its WHERE removed

- **Found by:** an independent model tester of the fix of rewrites-2.
- **Symptom:** `parcels LEFT JOIN scans USING (id, day) WHERE id <> 2` succeeded, and the row stayed if it was the last of its day.
- **Cause:** The condition reads the other table's `id`, so it counted as a selection of partitions.
- **Fix:** A condition on a column that the join equates with a value of the table's rows is a filter on those rows. The check ignores it (`RowFilterRemoval`).
  A condition on any other column of that table, such as a batch id, still selects what is loaded. Cost: such a query scans the other table again.
- **Test:** `DeltaSinkPlanningTest.failsJobThatEmptiesSelectedPartition`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
