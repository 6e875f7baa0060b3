# status-1: a stalled stream job kept its rate and an empty backlog

**Found by** an independent model tester of the status.

**Symptom.** While a sink was down, the status showed the last rate and a backlog of 0. For 5 s after a start or a failover, the rate could be several times too high.

**Cause.** Only a completed checkpoint updated the rate, also from a window of one short checkpoint. The readers go on reading up to their record limit, so nothing was unread.

**Fix.** A job is stalled once no checkpoint has completed for 3 s and twice the usual time. Its rate is then 0, and a backlog of 0 is unknown. A positive backlog is still shown. The rate is unknown until its window is full.

**Test.** `StreamCoordinatorTest.showsNeitherARateNorAnEmptyBacklogWhileSinkIsDown`, `ProgressTrackerTest.keepsRateOnlyUntilTheNextCheckpointIsOverdue` and `hasNoRateUntilItsWindowIsFull`.
