# One hung disk stopped a stream job, and a drain did not move it

**Found by** an independent model tester of scheduling and recovery.

**How it showed.** With one worker's file system frozen, the job had no checkpoint, and the worker stayed `ALIVE` and then `DRAINING`.

**Cause.** Heartbeats did not depend on the disk, and a job left a draining worker only between checkpoints.

**Fix.** A worker whose disk is blocked for 20 s counts as silent. A drain gives up a checkpoint after 30 s.

**Test.** `StreamRestartTest.leavesDrainingWorkerThatBlocksTheCheckpoint`. `StallDetectorTest` blocks only the event loop, because freezing
a file system needs root.
