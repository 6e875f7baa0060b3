# A restored PostgreSQL sink could not be resumed, and failovers delayed `job stop`

Found by a review of the documented limits, and reproduced by an independent model tester. `--resume` was refused without a way to
continue. Separately, each failover restarted the 15 s of `job stop`.

**Cause.** PostgreSQL had no `sink.last-applied-commit`. The time of the request was only in the leader's memory.

**Fix.** The refusal names the option and its value. The lost commits are not written again, because their rows and the older
state are deleted; exact results need a repair or a new job. The job's record has the time of the request.

**Test.** `PostgresCommitTest.continuesOnReloadedRowsOnlyIfTheyAreCurrentOrConfirmed` and
`PartialCommitTest.failoverKeepsTheTimeOfAStopRequest`.
