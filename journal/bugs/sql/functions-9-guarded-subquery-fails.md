# functions-9: A subquery failed for rows that an earlier operand had decided

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `CASE WHEN n > 0 THEN (SELECT ... / n) END` failed with DIVISION_BY_ZERO, as did a lateral subquery before
  `WHERE n > 0`.
- **Cause:** A correlated subquery was computed for the parameters of all outer rows.
- **Fix:** If a subquery can fail, its domain has only the rows that pass the enclosing CASE, AND, OR and COALESCE operands,
  and the filters that are later pushed to the outer rows. In a batch job, the fallible operators of a guarded uncorrelated
  subquery get no rows unless an outer row passes the guard, and an outer join with a fallible subquery becomes an inner join and anti joins.
  Cost: the outer rows of such a query have a second consumer. A stream job of an earlier release
  keeps the earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Later cases:** The guard also reaches an uncorrelated subquery within a correlated one, and the default of `LAG`. An outer join with a
  nondeterministic condition finds its unmatched rows by a row id. A subquery stays before the join only if every key has one.
  In a select list, a fallible expression over an uncorrelated subquery's aggregates is computed in the outer rows, so an empty table causes no division by zero.
- **Remaining:** An uncorrelated subquery outside a conditional operand runs even without outer rows. The same guard would store the outer
  table of every `day = (SELECT MAX(CAST(...)))`, and disable its runtime filter. In a trial, a sum over 200 million rows wrote all of them to disk under that guard, so
  valid jobs would run out of disk. Stream jobs lack both batch rewrites, which would add state.
- **Test:** `QueryStructureTest`.

A generated query showed a further open form, which has no test of its own: if an outer join's only key has a subquery, a subquery behind a `CASE` in another conjunct can fail too.
