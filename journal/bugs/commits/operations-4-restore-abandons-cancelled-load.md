# After a restore, a cancelled load is abandoned and keeps its key

**Found by** an independent model tester of the operator's tools.

**Symptom.** A keyed load runs at the backup, and is cancelled after the restore. It is `ABANDONED` with its only table `UNPUBLISHED`, and its key gets `SINK_CONFLICT` forever.

**Cause.** A regression of the fix for operator-2. The job became `ABANDONED` before its tables were probed.

**Fix.** The job is `COMMITTING` during the probes, and keeps its key meanwhile. If all tables lack the commit, it finishes as `FAILED` or `CANCELLED`, which releases the key. It is `ABANDONED` if a table has the commit, or is still unknown after 15 s. That includes a Delta table that does not exist, if [a sent write](probes-3-cancelled-first-load-keeps-key.md) could still create it.

Changing `ABANDONED` back after the probes was rejected: clients and the archive of load keys take a finished job's state for final.

**Test.** `OutcomeProberTest.jobOfACopiedLogKeepsItsOutcomeOnceItsTablesAreKnownToLackItsCommit` and `jobOfACopiedLogIsAbandonedIfATableDoesNotAnswer`.
