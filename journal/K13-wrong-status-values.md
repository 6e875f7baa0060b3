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
- **Remaining:** The log does not list workers or task statistics, so a new leader omits a worker that is already dead, and its
  totals lack released stages. A page whose master is down does not move to another master.
- **Test:** `LineageCheckpointSimulationTest.reportsReleasedStagesAsFinishedAfterAFailover`,
  `StreamCoordinatorTest.keepsRestartCountAfterFailover` and `ProgressTrackerTest`. The page has no automated test.
