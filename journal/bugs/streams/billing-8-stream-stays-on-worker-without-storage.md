# A stream job did not leave a worker that could not reach S3

**Found by** an independent model tester of the billing stream.

**How it showed.** With reset connections, the job restarted 88 times in 75 s on the same worker. With dropped packets, it had no checkpoint
for 362 s.

**Cause.** Each execution completed a checkpoint in the master log before its upload failed, which reset the outage timer and the backoff.
The timer also started only at the first failure.

**Fix.** Only an execution that makes progress for 30 s and three checkpoints ends an outage, and the outage includes the wait before its
first failure. During a slow checkpoint, each worker probes the storage, and the job leaves a worker whose probe is unanswered for 30 s. A
slow upload alone still restarts nothing. A sink on another server than the storage is not probed, so its stall lasts until the request
times out.

**Test.** `StreamRestartTest.leavesWorkerWithoutStorageAlthoughCheckpointsComplete`, `leavesWorkerAtTheFirstFailureAfterAStall` and
`leavesWorkerThatTheStorageDoesNotAnswer`.
