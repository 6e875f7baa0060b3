# overwrites-1: The second run of a load that looks up earlier partitions failed

- **Found by:** an independent model tester of the fix of rewrites-2, which caused it.
- **Symptom:** A load joined on `s.id = a.id AND s.day = previous_day` was refused once its partition existed.
- **Cause:** Only a conjunct over exactly the partition column and the written column could show that the two differ.
- **Fix:** The job evaluates the join's conditions on the partition, and is a copy if it has rows and no pair keeps its partition.
- **Remaining:** An inner join without such a condition also reads the written partition. That cannot be told from a rewrite (see rewrites-2), and needs the option.
- **Test:** `DeltaSinkPlanningTest.runsOverwriteThatWritesAllSelectedPartitions`.

A [contract](../../overwrite-contract.md) has since replaced this fix and its test. `OverwriteTest` and `OverwriteModelTest` cover it.
