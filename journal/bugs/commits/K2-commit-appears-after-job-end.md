# A commit could appear after its stream job had ended

Found by a review of the documented limits, and reproduced by an independent model tester. A `COMMIT` waited for a standby while
the job was cancelled. Its row appeared after the job was `CANCELLED`.

**Cause.** A timer ended the job, whatever its publisher had sent.

**Fix.** A committer calls `WriteTracker.beginWrite` before it sends a commit. The leader ends a job only if no write is in doubt,
and first withdraws a running attempt, which closes that gate. When attempts fail without sending, it logs a suspension and only
probes the sink, so a later leader can end the job too.

This costs availability. If a write was sent, or a worker or the leader failed during an attempt, `stop` and `cancel` wait for the
sink. Only `job resolve` ends the job then. The first commit after an outage takes a probe and a log record longer.

**Test.** `PartialCommitTest.streamDoesNotEndWhileAWriteIsInDoubt` and `runningAttemptIsWithdrawnBeforeTheStreamEnds`;
`SinkContract.sendsNoCommitThatItsTrackerHasNotAllowed`.

**After `job resolve`.** The sweep now fences the job's tables as soon as they are reachable, for about an hour
(`SinkCommitter.abortPendingWrites`). That ends a transaction that is still running, and rejects a delayed write. It cannot undo a
write that the sink has accepted before, such as a local `COMMIT` that waits for its standby, and a Delta table without a first
version has nothing to fence. Only waiting excludes those cases, which is what the operator has declined. Tests:
`PartialCommitTest.sweepAbortsTheWritesOfAnAbandonedCommit` and
`PostgresCommitTest.abortEndsTheTransactionOfAResolvedJobButCreatesNoMarkerTable`.
