# A batch job could fail with some of its tables published

Found by a review of the documented limits, and reproduced by an independent model tester. A file appeared in an output directory
after the decision. Five minutes later the job was `FAILED`, with its other table published.

**Cause.** A timer ended a decided commit, and tables were published in the order of the script.

**Fix.** A batch job fails only if no table has changed and no write is in doubt. Otherwise it publishes what it can and waits
without a limit, which blocks the writers of the remaining tables. The tables that are most easily invalidated come first: those
that the job has read, directories, PostgreSQL, Delta, Kafka.

Two cases remain. An outside writer can change the second system after the first is published. Preventing that needs a prepared
state that outside writers respect, which a directory and a Delta log do not have; PostgreSQL has one, but it is off by default.
Undoing the first table would not make it unread. The job therefore waits for a repair. And an operator can end that wait with
`job resolve`, whose error lists the changed tables.

**Test.** `PartialCommitTest.partlyPublishedCommitOnlyMovesForward`,
`SinkProfilesTest.publishesReadTablesAndThenDirectoriesFirst`, and the worker's `PublisherTest`.
