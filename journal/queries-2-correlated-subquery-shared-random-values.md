# queries-2: Outer rows shared the random values of a correlated subquery

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** A lateral `UUID()` gave 10 distinct values in 5,000 rows.
- **Cause:** A subquery is evaluated once per distinct value of its parameters.
- **Fix:** In a batch job, a random subquery gets a unique id of the outer row as a further parameter. Cost: its work grows with the outer rows.
- **Test:** `QueryStructureTest`.
