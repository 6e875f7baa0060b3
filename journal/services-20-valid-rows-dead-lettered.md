# One invalid row sent valid rows to the dead-letter table

Found by an independent model tester of the Kafka and PostgreSQL connectors. Two rows that exchanged a unique value were rejected,
because a third violated a `CHECK`.

**Cause.** All constraints became immediate before the search for rejected rows.

**Fix.** The search runs with deferred constraints first. Only if one of those is violated does it run again with immediate ones,
and it then applies up to 1,024 affected rows together, each time without the row whose key the error names (`ViolatedKey`).
The rest are retried in pairs, and all but one together, among 64 at a time.

**Still open.** The error of a trigger or an expression identifies no row, and trying all subsets is exponential. The limit of
1,024 rows bounds the search, which applies them once per violation.

**Test.** `PostgresCommitTest.rejectsNoRowThatReliesOnADeferredConstraint` and `rejectsNoRowOfARotationBesideSeveralDeferredViolations`.
