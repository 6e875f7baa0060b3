# followup-4: an overwrite kept a partition that its summary had filtered out

**Found by** an independent model tester of the fixes to SQL.

**Symptom.** An `INSERT OVERWRITE` that joins a filtered aggregate per partition with the rows of its table succeeded, and kept the rows of an emptied partition.

**Cause.** `PartitionSelection.suppliesOnlyKeys` ignored the aggregate whenever the other input supplied rows of the table.

**Fix.** It is not ignored if the join emits its partition value, unless that value is a join key.

**Test.** A case in `DeltaSinkPlanningTest`, which fails without the fix.
