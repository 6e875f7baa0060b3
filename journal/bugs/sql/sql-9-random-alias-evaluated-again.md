# sql-9: Clauses did not use the value of a random output

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** `QUALIFY b < 0.1` returned rows with a larger `b`, and `ORDER BY b` sorted by `a`.
- **Cause:** An alias was replaced by its expression, which was evaluated again or matched with an equal one.
- **Fix:** A nondeterministic output has a tag that its references share. `SharedOutputs` computes it in a projection below
  its readers. A query without such a reference keeps its plan.
- **Test:** `QueryStructureTest`, the queries with random functions.
