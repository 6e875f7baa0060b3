# rollout-9: a node stays absent during a rolling upgrade

**Found by** the model that repeated an independent model tester's rolling upgrade, way back and activation 33 times at e6374bec. All sinks were exact in the other 31 runs.

**Symptom.** Two runs ended at the harness's wait of 120 s. Neither an exit status nor a thread dump was kept.

| Run | Step | Evidence |
|---|---|---|
| 1 | The second upgrade, after the leader's restart | Some master's `/ready` did not give status 200. |
| 2 | The first upgrade, after the second worker's restart | The first worker, already upgraded, had logged nothing since five jobs failed on it with `UNACCEPTED_CHANGE`. The leader and the other workers kept running jobs. |

**Cause.** The upgrade was repeated 99 times at 4ce37c20, with a harness that keeps exit statuses, logs and thread dumps.

| The nodes' ports | Runs | Symptom 1 | Symptom 2 |
|---|---|---|---|
| In the machine's ephemeral range, as in the first 33 runs | 50 | 6 | 0 |
| Outside it | 49 | 0 | 0 |

In all six, the restarted master had exited with "cannot listen on ...: Address already in use". So the first symptom is most likely the harness's choice of ports, which outgoing connections can take during a restart.
Four other runs got a needless refusal (rollout-10). The remaining 89 passed.

The second symptom resembles [stalls-2](../masters/stalls-2-virtual-threads-deadlock.md), but no thread dump confirms that. At least 12 GB stayed available in the repetitions, so lack of memory is unlikely.
[stalls-1](../scheduling/stalls-1-stalled-worker-logs-nothing.md) lists the evidence and the hypotheses.

**Fix:** open for the worker, which now logs its threads if it stalls.
