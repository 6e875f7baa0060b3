# sql-4: Two calls of UUID or RAND were treated as one value

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** Two UUID columns of a view were equal, DISTINCT kept duplicates, and `CORR(RAND(), RAND())` was 1.
- **Cause:** Rewrites and translators found a column by the equality of its expression.
- **Fix:** The binder tags each random call with its position, so aggregates, windows and subqueries with different calls
  differ. `LeftJoinBypass` and `UniqueKeys` match only deterministic expressions. Each call of a Java function counts as random, so
  `SUM(f(x))` in two clauses calls `f` twice per row.
- **Test:** `QueryStructureTest`, the queries with random functions, and `UserFunctionTest`.
