# ledgers-1: a query during a rolling upgrade removes its user's roles

**Found by** an independent model tester of the clients' record and of later tokens.

**Symptom.** While the leader ran e39a200f, a Trino client sent a query to an upgraded follower, with a JWT that had an `iat`. Once an upgraded master led, that user's materialized view failed with `needs the role keelson-submitter`.

**Cause.** `StatementService` puts the token's issue time into the statement's ticket. The former leader keeps it as an unknown field, and logs the batch job's user with it and without roles. `UserStore` takes that as the user's latest token.

**Fix.** `UserStore` takes a token only from the submission of a stream job, and a ticket has no issue time before protocol version 7 is active.

**Test.** `UserStoreTest.takesTokenFromSubmissionOfStreamJobOnly`.
