# A worker with a stalled control connection stayed ALIVE

**Found by** an independent model tester of batch scheduling.

**How it showed.** After a firewall had dropped one worker's established connections, jobs hung on that worker without a wait cause.

**Cause.** The worker replaced only its heartbeat connection. The control connection had no timeout, and heartbeats did not depend on the
event loop.

**Fix.** The worker probes a control connection that is idle for 3 s, and registers again if it is silent for 10 s while heartbeats are
answered. `StallDetector` marks the heartbeats of a worker whose event loop or disk is blocked for 20 s, and the leader treats that worker
as silent.

**Test.** `WorkerNodeTest.replacesStalledControlConnection` and `StallDetectorTest`.
