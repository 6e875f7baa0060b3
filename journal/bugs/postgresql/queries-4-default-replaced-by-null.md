# An INSERT column list replaced a PostgreSQL DEFAULT by NULL

Found by an independent model tester of query results. `INSERT INTO invoices (id)` stored NULL in a column with `DEFAULT
'open'`.

**Cause.** The sink named every declared column in its statement.

**Fix.** It leaves out the columns that all statements omit. A staged row does not show its statement, so a script in which only
some omit a column with a default is refused.

**Test.** `PostgresCommitTest.omittedColumnGetsItsDefault` and `DeltaSinkPlanningTest.recordsColumnsThatAllOrSomeInsertsOmit`.
