# scheduling-3: An orderly cluster restart counted as a crash

- **Found by:** an independent model tester of the scheduler's fixes.
- **Symptom:** After two worker crashes, two restarts of all nodes by SIGTERM failed a healthy task.
- **Cause:** With the masters stopped first, no leader saw the worker announce its stop.
- **Fix:** The worker records the stop in its directory, and its next process reports it in the registration.
- **Test:** `RetrySimulationTest.countsNoOrderlyClusterRestartAsCrash` and `WorkerStateFileTest`.
