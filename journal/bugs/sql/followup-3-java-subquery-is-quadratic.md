# followup-3: a Java function made a subquery quadratic

**Found by** an independent model tester of the fixes to SQL.

**Symptom.** A nested or filtered lateral subquery over 100,000 rows had no result after 30 s. It took 0.3 s in 272d3c3b. A lateral subquery also divided
by zero for rows that `WHERE` removed.

**Cause.** The fix of queries-2 called any Java function in a select list per outer row, and its copy of the outer rows took no filters.

**Fix.** Only a function that may be random is called per outer row (see queries-2). That copy takes the filters of the outer rows.

**Test.** `QueryStructureTest.sharesSubqueryWithPureJavaFunction` and `UserFunctionTest.skipsDivisionForRowsThatDoNotNeedSubquery`.
