# rewrites-1: A window's percentile read unsorted values

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** Over a whole partition or under `EXCLUDE`, the median of 10, 50, 20, 90, 70, 80 was 55 instead of 60. `MEDIAN` was right.
- **Cause:** The aggregation of a frame ordered every call by the row index.
- **Fix:** A percentile is ordered by its value.
- **Test:** `QueryStructureTest.givesExpectedRows`.
