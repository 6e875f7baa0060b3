# One invalid row sent valid rows to the dead-letter table

Found by an independent model tester of the Kafka and PostgreSQL connectors. Two rows that exchanged a unique value were rejected,
because a third violated a `CHECK`.

**Cause.** All constraints became immediate before the search for rejected rows.

**Fix.** The search runs with deferred constraints first. Only if one of those is violated does it run again with immediate ones,
and it then retries the affected rows in pairs, and all but one together, among 64 at a time. Larger valid groups beside several
violations are still rejected, because PostgreSQL does not identify the rows and trying all subsets is exponential.

**Test.** `PostgresCommitTest.rejectsNoRowThatReliesOnADeferredConstraint`.
