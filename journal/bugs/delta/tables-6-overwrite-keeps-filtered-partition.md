# INSERT OVERWRITE kept a partition whose rows it had filtered out

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** Six ordinary queries succeeded and left the row that they were meant to erase.

**Cause.** The planner lost the lineage of a partition value at any expression, literal or aggregate, and at a join that also compared other
columns.

**Fix.** `FilteredCopies` assumes that a value may stay in its partition unless the query shifts it by arithmetic or concatenation. A
literal narrows the check to its own partition. Only a join on partition columns alone selects partitions. Some queries that succeeded are
now refused, such as an inner join on `(id, day)` that leaves other days without rows.

**Test.** `DeltaSinkPlanningTest.refusesOverwriteThatFiltersOutPartition` and `acceptsOverwriteThatDoesNotRewritePartition`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
