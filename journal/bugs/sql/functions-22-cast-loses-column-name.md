# functions-22: A cast column lost its name

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `invoice_id IN (SELECT invoice_id FROM paid)` was true for every row, because `paid` called its cast column
  `EXPR$0` and the name reached the outer query.
- **Cause:** `SelectList` named only aliases and plain columns.
- **Fix:** A cast, a subscript, a field, a scalar subquery and the ELSE of a CASE pass the name on. The name is no alias
  within its own SELECT, so `SELECT CAST(t AS DATE) ... ORDER BY t` still sorts by the column. Cost: such columns of results
  and new tables are no longer called `EXPR$n`.
- **Test:** `QueryStructureTest`, the names of outputs without an alias.
