# rollout-9: a node stays absent during a rolling upgrade

**Found by** the model that repeated an independent model tester's rolling upgrade, way back and activation 33 times at e6374bec. All sinks were exact in the other 31 runs.

**Symptom.** Two runs ended at the harness's wait of 120 s.

| Run | Step | Evidence |
|---|---|---|
| 1 | The second upgrade, after the leader's restart | Some master's `/ready` did not give status 200. No logs were kept. |
| 2 | The first upgrade, after the second worker's restart | The first worker, already upgraded, had logged nothing since five jobs failed on it with `UNACCEPTED_CHANGE`. The leader and the other workers kept running jobs. |

**Cause.** Unknown, and the two may differ. Neither the exit status nor a thread dump was kept. In both runs the nodes' ports lay in the machine's ephemeral range, which can explain a failed start, but not the second run.
There, the worker may have hung, or the kernel may have ended it: six nodes, Kafka and PostgreSQL shared 16 GB.

**Fix:** open. The next repetition should keep each node's exit status, thread dump and whole log.
