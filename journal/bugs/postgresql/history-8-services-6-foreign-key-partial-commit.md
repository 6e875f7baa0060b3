# A job's second PostgreSQL table rejected a row after the first was replaced

Found by two independent model testers. A job replaced a parent table and appended a row that referenced a removed key. It failed
with the parent replaced.

**Cause.** Each table was verified in its own transaction, against the old rows of the others.

**Fix.** The tables of one database and role are verified, and published, in one transaction. A script that replaces a table and
writes a referencing one as another role is refused. Transactions are verified one after another, so tables that triggers couple
cannot deadlock; that costs the parallelism of their verification. A stream's tables in one database now wait for each other's
locks. Jobs that an earlier release accepted keep one transaction per table.

**Test.** `PostgresCommitTest.verifiesAndPublishesAGroupInOneTransaction`.
