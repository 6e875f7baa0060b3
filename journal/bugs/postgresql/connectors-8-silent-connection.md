# One silent PostgreSQL connection stalled a stream job

Found by an independent model tester of clients and connectors. Nothing was published for eight minutes, although new connections
worked.

**Cause.** Statements whose time grows with the table have a socket timeout of an hour, and nothing checked their session.

**Fix.** Once per ordinary socket timeout, `SessionWatchdog` asks the server on a second connection, and aborts the statement if
its transaction is gone or another primary answers. That covers commits and copies, and costs one round trip per such statement. A
server that is still sending a copy to a silent peer keeps the session until its own TCP timeout.

**Test.** `PostgresCommitTest.abortsALongStatementWhoseSessionTheServerDoesNotHave`.
