# A PostgreSQL `float` that was declared FLOAT was rounded

Found by an independent model tester of query results. A rewrite stored 19.989999771118164 for 19.99.

**Cause.** The check accepted a REAL that is printed like the source value, but a REAL is widened by value.

**Fix.** A `double precision` value has to equal its REAL, or the read fails.

**Test.** `PostgresReadTest.failsIfADeclaredTypeWouldChangeAValue`.
