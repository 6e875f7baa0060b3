# A recovered master log made a stream job drop events or hang

Found by an independent model tester of the operator's procedures. Four new events were reported as published, but were not in the
table. If the worker kept running, the job waited for a snapshot without end.

**Cause.** Any commit below the sink's sequence number counted as applied. The leader also adopted tasks that were ahead of its
log.

**Fix.** A commit carries the highest sequence number that the sink may hold, and a sink beyond it fails the job with the cause.
An execution with a snapshot beyond the next checkpoint is not adopted.

**Test.** `SinkContract.refusesSinkThatIsAheadOfTheLog` and `StreamCoordinatorTest.cancelsAnExecutionThatIsAheadOfTheLog`.
