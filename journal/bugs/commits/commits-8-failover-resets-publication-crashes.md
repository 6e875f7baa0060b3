# A failover reset the crash count of a publication

Found by a model that fixed outages-1. With a failover after each crash, a commit that ends its workers was never suspended.

**Cause.** The count was only in the leader's memory.

**Fix.** The leader logs each change of it. A new leader starts the current pause again, and misses a crash that the old one had not yet confirmed.

**Test.** `PartialCommitTest.failoversKeepTheCrashCountOfAPublication`.
