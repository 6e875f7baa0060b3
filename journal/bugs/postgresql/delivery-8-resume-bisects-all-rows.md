# A resume tried every rejected row before it failed

Found by an independent model tester of commits and sinks. With 200,000 rejected rows, `ROW_REJECTED` took 30 s instead of 1.4 s.

**Cause.** Every resumed commit has a handler for rejected rows, which threw only after the committer had found all of them.

**Fix.** The handler states whether it allows rejected rows. If not, the PostgreSQL committer fails at the first.

**Test.** `PostgresCommitTest.failsAtTheFirstRejectedRowIfTheHandlerAllowsNone`.
