# The leader exhausted its heap while another master was down

**Found by** an independent model tester of the fixes to the master log.

**Symptom.** `OutOfMemoryError` in 2 of 2 runs, after 3 and 14 kills of a leader.

**Cause.** Most likely the REST server, which read the host's whole socket table. [The HTTP server](../../http-server.md) has the evidence.

**Fix.** The server is Netty's, which reports a closed connection itself. The first suspect, a busy loop of snapshot transfers to a dead master (load-7), cost a core but no heap. It now has a backoff.

**Test.** `HttpServerTest`, and `ReplicatedLogTest.leaderDelaysSnapshotRetriesForDeadFollower`.
