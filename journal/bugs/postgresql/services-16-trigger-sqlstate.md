# A trigger's own SQLSTATE was retried as an outage

Found by an independent model tester of the Kafka and PostgreSQL connectors. `ERRCODE = '45000'` blocked a job without end.

**Cause.** Every unlisted class counted as an outage.

**Fix.** An error from `RAISE`, or of a class that the server does not use, rejects the row, unless its state names a lost
connection, a deadlock, a lock or a missing resource.

**Test.** `PostgresCommitTest.classifiesTheSqlStateOfATrigger`.
