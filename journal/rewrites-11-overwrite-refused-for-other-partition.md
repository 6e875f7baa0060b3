# rewrites-11: An overwrite failed for a partition that it does not rewrite

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** A copy to `region || '-' || n` with a row number was refused, as was a join on `region` followed by `WHERE amount > min_amount`.
- **Cause:** Any unknown value counted as the same partition, and one conjunct on a row hid a join's selection of partitions.
- **Fix:** A concatenation that lengthens the column is a copy. A join with another table selects partitions if all its keys are partition columns.
- **Remaining:** Other values from windows or random calls, and partitions that only a self-join on other columns restricts, are still refused.
- **Test:** `DeltaSinkPlanningTest`.
