# A verification held all of its tables while one sink hung

Found by an independent model tester's reading of the commit queue. A stream job on a healthy table could commit only between
two timeouts.

**Cause.** Each retry reserved all tables again.

**Fix.** After a slow failure, retries access and reserve only the failed sink (`SinkOperation.Probe`), and a full verification
follows once it answers. The first attempt still holds the tables for one timeout, because until then a hanging sink looks like
a large commit.

**Test.** `PartialCommitTest.retryOfAHangingVerificationDoesNotHoldTheOtherTables`.
