# queries-2: Outer rows shared the random values of a correlated subquery

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** A lateral `UUID()` gave 10 distinct values in 5,000 rows. After the first fixes, a random Java function with arguments, and `RAND()` in the
  subquery's own join, were still shared.
- **Cause:** A subquery is evaluated once per distinct value of its parameters. The first fixes guessed from a Java function's arguments and position
  whether it is random.
- **Fix:** Every Java function may be random, unless it is declared `DETERMINISTIC` or `PurityAnalysis` shows the opposite from its bytecode. In a batch job,
  a subquery with a random call gets a unique id of the outer row as a further parameter. If only its select list is random, only that runs per outer row.
  A new stream job refuses such a subquery. A random item of `WITH` that reads an outer row gave each reference other values; a second reference is refused.
- **Rejected:** Calling a function twice and comparing the results misses a function with few results. The declaration alone would make every existing
  script with such a subquery slow.
- **Cost:** A deterministic function that uses a cache or a library needs the declaration, or its subquery's work grows with the outer rows.
- **Test:** `QueryStructureTest`, `UserFunctionTest.drawsOneValuePerOuterRow` and `PurityAnalysisTest`.
