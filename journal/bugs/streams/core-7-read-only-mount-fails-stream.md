# A read-only mount on one worker failed a stream job

**Found by** an independent model tester of scheduling and recovery.

**How it showed.** The job failed with `ACCESS_DENIED` beside six idle, healthy workers.

**Cause.** That code is a data error, whose only retry ran on the same worker.

**Fix.** After `ACCESS_DENIED` or `PATH_NOT_FOUND` the job avoids the worker, and gets one more attempt per ten workers.

**Test.** `StreamRestartTest.leavesWorkerWithABrokenMount`.
