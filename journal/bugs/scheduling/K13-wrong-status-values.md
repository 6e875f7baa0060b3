# K13: The status and the web UI showed wrong values

- **Found by:** a model that operated release f316c2a through its web UI.
- **Symptom:** After a failover, finished stages showed "0 of 8" and the restart count was 0. A running stage showed "0 ms", and
  a steady stream between 0 and four times its rate. The page froze without a notice, showed the previous job for an unknown id, omitted
  failed jobs, and took durations from the browser's clock.
- **Cause:** The counts existed only in the leader's memory, and the rate covered one checkpoint. The page stopped updating while
  text was selected, and kept its content when a navigation failed.
- **Fix:** A stage counts as finished if its sink results are logged or a consumer has finished. Checkpoints store the restart
  count. The rate covers at least 5 s between barriers. The page shows "unknown" for unmeasured figures, states when it is paused,
  is cleared on navigation, lists every failed job and uses the master's clock.
- **Second fix:** Each figure is true or marked. The log lists the workers, a stage's totals, and a stream's restarts since its last checkpoint.
  The attempts just before a failover cannot be in the log, so an inherited job's totals are
  `partial`. Unmeasured stream figures are in `unknownFields`. `/metrics` confirms the leadership first.
  That costs one log record per worker start, worker loss, stream restart and scrape.
- **Not changed:** A page whose master is down says so and dims its figures, but does not move by itself. That would send the token to another origin.
- **Test:** `WorkerListSimulationTest`, `KnownWorkersTest`, `ProgressTrackerTest`, the failover cases of `LineageCheckpointSimulationTest` and `StreamCoordinatorTest`,
  and `MasterRecoveryTest.leaderWithoutAQuorumReportsNoLeadershipInItsMetrics`.
