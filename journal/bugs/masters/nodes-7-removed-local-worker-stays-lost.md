# A worker that was removed from a local cluster stayed LOST

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** After `cluster start` with a lower `--workers`, the status listed the omitted workers as `LOST`.

**Cause.** The log keeps every worker, and the launcher did not drain those that it removed.

**Fix.** `cluster start` drains them, so they become `REMOVED`.

**Test.** `CommandLineTest.listsOmittedWorkerAsRemoved`.
