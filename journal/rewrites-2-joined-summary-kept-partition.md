# rewrites-2: An overwrite kept an emptied partition behind a joined summary

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** A filtered `GROUP BY day` that was joined with another table succeeded and kept the filtered rows. So did a partition value from `ARRAY_AGG` or from a null-safe equality.
- **Cause:** The fix of overwrite-1 took any joined summary for a parameter of the other input.
- **Fix:** A summary is a parameter only if the join emits none of its aggregates, preserves only the other input, or gets the table's rows from that input.
- **Remaining:** A join on the partition columns selects partitions even if its other input derives from the filtered rows. Treating that join as a filter on rows would
  refuse `day = (SELECT MAX(day) FROM v)`, and evaluating the input without its filter can fail. Neither was built. A partition value that comes only from a table joined on
  other columns is not checked, because the check repeats no join on rows.
- **Test:** `DeltaSinkPlanningTest`.
