# A rewrite through a view deleted a concurrent insert

Found by an independent model tester of the Kafka and PostgreSQL connectors. A job read a table and overwrote a view of it. It
succeeded, and a row that was inserted meanwhile was gone.

**Cause.** Only the source's related tables were compared with the sink.

**Fix.** Both sides list their overlap identities. A view that calls a user's function counts as reading any table of its
database, which can cause an unnecessary conflict.

**Test.** `PostgresCommitTest.tracksAScanOfAnOverlappingTable`.
