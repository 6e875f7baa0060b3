# rewrites-3: PERCENTILE_DISC ignored its frame

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** `ROWS 1 PRECEDING` gave the result of the default frame.
- **Cause:** The binder dropped the frame of each function for which Calcite allows none.
- **Fix:** It does so only for functions that require `OVER`. Stream jobs of earlier releases keep their plan.
- **Test:** `QueryStructureTest.givesExpectedRows`.
