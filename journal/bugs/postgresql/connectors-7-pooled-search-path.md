# Behind PgBouncer, a job wrote its rows to another schema

Found by an independent model tester of clients and connectors. After another client had restored a dump through the pool, a job
succeeded with its rows in a new table in `public`.

**Cause.** A dump empties its session's `search_path`, the pool kept that session, and name resolution fell back to `public`.

**Fix.** A transaction resets an empty search path. A name that the session's and the role's search paths resolve differently is
refused. Always resetting the path would have silently redirected the jobs of a pooler that sets it on purpose; those jobs now
need a schema in `table-name`.

**Test.** `PostgresCommitTest.doesNotFollowTheSearchPathOfAnotherClientOfThePooler`.
