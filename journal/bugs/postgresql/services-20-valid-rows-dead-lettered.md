# One invalid row sent valid rows to the dead-letter table

Found by an independent model tester of the Kafka and PostgreSQL connectors. Two rows that exchanged a unique value were rejected,
because a third violated a `CHECK`.

**Cause.** All constraints became immediate before the search for rejected rows.

**Fix.** The search runs with deferred constraints first. Only if one of those is violated does it run again with immediate ones,
and it then applies up to 1,024 affected rows together, each time without the row whose key the error names (`ViolatedKey`).
The rest are retried in pairs, and all but one together, among 64 at a time.

The error of a trigger or an expression names no key. PostgreSQL runs deferred checks in the order of their rows, though, so a deliberate violation in a
temporary table, after the first *k* rows, shows whether those pass. A binary search over *k* finds the first violator.

**Still open.** The limit of 1,024 rows bounds the search, which applies them once or more per violation. A larger group is split, and its parts are rejected.
The binary search runs for 16 violations per commit; without that bound, a model tester's 1,000 violations stalled the job.

**Test.** `PostgresCommitTest.rejectsNoRowThatReliesOnADeferredConstraint` and `rejectsNoRowOfARotationBesideSeveralDeferredViolations`.
