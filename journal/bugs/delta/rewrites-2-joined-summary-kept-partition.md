# rewrites-2: An overwrite kept an emptied partition behind a join

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** The job succeeded and kept the filtered rows if a filtered `GROUP BY day` was joined with another table; if the partition value came from
  another table; or if a correlated aggregate or a further filter of the remaining rows selected the partitions.
- **Cause:** The check guessed from the shape of a join which input was rewritten, and skipped what it did not recognize. Two earlier fixes added shapes.
- **Fix:** The default is reversed. A read of the table is checked unless column lineage (`TableLineage`) shows that it only selects other rows. A selected
  partition must be written unless the job is shown to be a copy. A list of partitions that depends on the same filter cannot skip a partition that the
  filter has emptied. A value that the check cannot evaluate is a copy only if its path has rows and no selected partition is written. Computed values
  are also checked without a filter, because they can move every row out of a partition.
- **Why an option:** A load that looks up stored rows, run a second time, has the same plan and the same data as a rewrite that takes its partition value
  from the other table. Only the author knows which is meant, so the error names `batch.overwrite.unwritten-partitions`.
- **Cost:** Such statements need that option. An unfiltered copy with a computed partition value scans that value's operands again.
- **Test:** `DeltaSinkPlanningTest`.
