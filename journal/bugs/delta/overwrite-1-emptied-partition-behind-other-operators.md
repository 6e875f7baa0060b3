# overwrite-1: An overwrite kept an emptied partition behind an aggregate, UNNEST or a computed value

- **Found by:** a model developer who read the fixes of tables-6, answers-4 and answers-13. An independent model tester of SQL answers then
  reproduced it (queries-1), with refusals of skipped partitions (queries-11) and of copies to `LAST_DAY(day)` (queries-12).
- **Symptom:** The job succeeded and the filtered rows stayed if a join selected the partitions and the path had an aggregate, grouping sets, an
  `UNNEST` or a literal value; if a function undid a shift; if the value came from another column; or if a `CASE` moved every row away.
- **Cause:** Two analyses, one for the commit and one for the job, each skipped the paths that it took for the other's. A list of function names
  decided whether a value was a copy to another partition. Paths beyond the first 256 were dropped.
- **Fix:** One analysis (`PartitionSelection`) follows every path, and gives each column an expression over the scanned row. An operator that it
  cannot follow yields an unknown value, which counts as the same partition, and excess paths are merged into a superset. `PartitionRewrite` has
  the job evaluate whether a computed value keeps a partition, so the list of functions is gone. Conditions that the commit cannot evaluate, such
  as `UPPER(region) = 'A'`, no longer cause a refusal. A value that comes only from another table is not a rewrite of the scanned partition.
- **Cost:** A filtered overwrite with a computed partition value scans the partition columns twice more, and the operands of that value once.
- **Test:** `DeltaSinkPlanningTest`.
