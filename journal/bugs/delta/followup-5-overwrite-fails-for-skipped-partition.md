# followup-5: an overwrite failed for a partition that a join skips

**Found by** an independent model tester of the fixes to SQL.

**Symptom.** An `INSERT OVERWRITE` whose partitions are selected by a join with an aggregate of its own table was refused. 272d3c3b accepts it.

**Cause.** The condition `day = 3` inside the aggregate did not select partitions for the join's other input.

**Fix.** It now does, through the join's equality.

The second trigger, `staged JOIN (SELECT day, MAX(id) last_id FROM t GROUP BY day) ON d = day WHERE last_id > 4` with `last_id` in a written value,
is still refused. It has the same plan as a rewrite of `t` to its daily summary with `HAVING MAX(id) > 4`, joined with a calendar, which filters
out a partition and must fail. It succeeds with `batch.overwrite.unwritten-partitions`, which the error names.

**Test.** `DeltaSinkPlanningTest`.
