# The shell answered a query from an old job

**Found by** an independent model tester of the operator's tools and clients.

**Symptom.** A repeated query lacked an INSERT that had been confirmed since its first, unknown outcome.

**Cause.** The shell reused the request id of any statement, after any other statements.

**Fix.** Each query is a new job, and no write can pass an unresolved one ([admin-4](admin-4-shell-repeats-unknown-write.md)).

**Test.** `SqlShellTest`.
