# rewrites-11: An overwrite failed for a partition that it does not rewrite

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** A copy to a partition value with a row number or a random call was refused. So were a join on `region` followed by `WHERE amount > min_amount`,
  a self-join with a condition on one side's day, and `SELECT ..., CAST(ts AS DATE) ... WHERE CAST(ts AS DATE) = ...`.
- **Cause:** Any unknown value counted as the same partition, and only conditions on the scan's own partition column selected partitions.
- **Fix:** An unknown value is a copy if the job writes none of the selected partitions. A join selects partitions if all its keys are partition columns.
  A condition also selects through a join's equality, and through the written partition value.
- **Test:** `DeltaSinkPlanningTest.runsOverwriteThatWritesAllSelectedPartitions`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
