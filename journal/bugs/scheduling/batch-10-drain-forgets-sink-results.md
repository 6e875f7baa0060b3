# A rolling restart recomputed the finished tasks of a sink stage

**Found by** an independent model tester of batch scheduling.

**How it showed.** After drains, restarts and a failover, all sink tasks of the drained workers ran again.

**Cause.** The results of an unfinished sink stage were only in the memory of their workers and of the leader.

**Fix.** A worker is drained only once the log has its sink results. A `SinkCheckpoint` can now list some of a stage's tasks; one without
that list replays as before.

**Test.** `DrainSimulationTest.keepsTheSinkResultsOfADrainedWorkerThroughAFailover`.
