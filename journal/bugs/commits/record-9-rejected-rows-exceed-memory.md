# Many rejected rows exhausted the publisher's heap

Found by an independent model tester who checked recorded requests against the promises. A checkpoint with 240,000 rejected rows
was retried without end.

**Cause.** The committer held all rejected rows, and storing and reading their list made further copies.

**Fix.** `RejectedRows` spills beyond 1 MiB to the node's temporary directory, and the list is written and read as a stream, in
the same format. A few dozen bytes per row stay in memory.

**Test.** `RejectedRowStoreTest`.
