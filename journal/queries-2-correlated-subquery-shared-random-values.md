# queries-2: Outer rows shared the random values of a correlated subquery

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** A lateral `UUID()` gave 10 distinct values in 5,000 rows.
- **Cause:** A subquery is evaluated once per distinct value of its parameters.
- **Fix:** In a batch job, a random subquery gets a unique id of the outer row as a further parameter. Cost: its work grows with the outer rows.
  A new stream job refuses such a subquery. In a batch job, the select list of a scalar or lateral subquery also runs per outer row if it has a Java function with arguments.
- **Remaining:** Elsewhere such a function is evaluated per distinct parameter value. It cannot declare that it is random, and evaluation per outer row would make ordinary subqueries quadratic.
- **Test:** `QueryStructureTest`.
