# sql-6: Join reordering failed a division for removed rows

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** A valid query failed with DIVISION_BY_ZERO.
- **Cause:** `JoinOrdering` delayed a conjunct that can fail only if it read one input.
- **Fix:** Every such conjunct that is no join key waits for the last join. A copy that tolerates failures runs earlier.
- **Test:** `StagePlannerTest.dividesOnlyAfterAllReorderedJoins`.
