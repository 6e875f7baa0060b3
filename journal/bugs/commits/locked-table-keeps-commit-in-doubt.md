# A locked PostgreSQL table kept a stream job from stopping

**Found** by the history check. A client held `LOCK TABLE ... IN EXCLUSIVE MODE`, the leader changed, and `job stop` did not end the job in 300 s.

**Cause.** A new leader treats a pending commit as in doubt until the sink reports its outcome. The publisher had read the marker, but locked a row for the integrity check before
it reported that. The lock timed out in every attempt.

**Fix.** The outcome is reported first. A commit that the table already holds locks no row.

**Test.** `PostgresCommitTest.showsTheOutcomeOfACommitWhileAnotherClientLocksTheTable`
