# services-12: one query reads two tables at different snapshots

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** A sum over two tables that every transaction keeps at 0 was not 0.

**Cause.** Each copy took its own snapshot.

**Fix.** The copies of one database on one server go to one worker. The first exports its snapshot and the others import it, which also works across roles and host names. Cost: one worker copies all of them, and a `url` that balances connections over several servers can fail.

**Test.** `PostgresReadTest.tablesOfOneDatabaseShareASnapshot`.
