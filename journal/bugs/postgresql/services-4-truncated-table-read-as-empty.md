# services-4: a PostgreSQL table is read as empty during a reload

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** With column privileges, or through a function, a read beside `TRUNCATE` and `INSERT` succeeded with no rows.

**Cause.** `LOCK TABLE` is refused or does not reach the table, so the snapshot preceded the truncation, which is not MVCC-safe.

**Fix.** Every other statement that takes the lock also takes the snapshot first, and a lock in a second connection makes the reader queue behind the waiting `TRUNCATE`. So the copy checks afterwards: each table that it has locked must have the file node that its snapshot knows. Otherwise the submission starts again, up to ten times. A table that is reloaded without a pause is refused.

**Test.** `PostgresReadTest.detectsATruncationOfATableThatTheSnapshotHasNotLocked`.
