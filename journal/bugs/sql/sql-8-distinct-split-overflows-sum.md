# sql-8: A decimal SUM beside a DISTINCT aggregate overflowed

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** Debits and credits of 5e20 failed with NUMERIC_OVERFLOW, although their sum is 0.
- **Cause:** `DistinctAggregates` stored a subtotal per distinct value in the type of the result.
- **Fix:** It splits only sums of integers, and of decimals of up to 26 digits. Cost: with a wider decimal or an interval,
  one task computes each group.
- **Test:** `StagePlannerTest.sumsWideDecimalsBesideDistinctAggregate`.
