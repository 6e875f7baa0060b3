# rewrites-2: An overwrite kept an emptied partition behind a joined summary

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** A filtered `GROUP BY day` that was joined with another table succeeded and kept the filtered rows. So did a partition value from `ARRAY_AGG` or from a null-safe equality.
- **Cause:** The fix of overwrite-1 took any joined summary for a parameter of the other input.
- **Fix:** A summary is a parameter only if the join emits none of its aggregates, preserves only the other input, or gets the table's rows from that input.
  A join with a list of the filtered rows' own partitions selects none.
- **Remaining:** If that list is filtered further, its join still selects partitions; the check would have to evaluate it without the filter on rows, which may guard a cast.
  A partition value that comes only from a table joined on other columns is not checked. Such a query has the same plan as a load of new partitions that looks up stored rows, which must succeed.
- **Test:** `DeltaSinkPlanningTest`.
