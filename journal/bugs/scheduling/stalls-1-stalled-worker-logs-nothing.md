# stalls-1: a stalled worker logged nothing

**Found by** the model that investigated the silent worker of rollout-9.

**Symptom.** A worker whose event loop was blocked wrote nothing to its log, so the stall left no evidence of its cause.

**Cause.** `StallDetector` only put the cause into the heartbeats.

**Fix.** Once per stall, the worker logs the cause, and each platform thread's stack and lock owner. This does not end a stall, and needs a JVM that still runs.

**Test.** `StallDetectorTest.logsTheCauseAndTheLockThatBlocksTheEventLoop`.

## What is known about the silent worker

It was probably still running 8 s after its last log line. Another worker then ran a health probe, which needs a second worker that is alive and not draining, and a peer with recent heartbeats.
That probe reported `NetworkProbe.CONNECT_TIMEOUT_RATE`: a handshake timed out, and was not refused. The silent worker logged neither that probe nor a disconnection, which suggests a blocked event loop and a blocked I/O thread.

| Hypothesis | Check | Result |
|---|---|---|
| Any race in a new process under load | 397 restarts of workers and 91 of leaders with the upgrade's workload. Most had one carrier of virtual threads, mixed releases, a young generation of 48 MiB, and jobs that failed with `UNACCEPTED_CHANGE`. | No stall |
| A class initialization cycle | An approximate call graph of the static initializers at 786f8e7f. 60 new JVMs raced on Protobuf descriptors, and 25 on the planner's first scripts. | Keelson's five cycles are interfaces with an anonymous constant, which only the interface creates. Protobuf and Calcite have cycles, but no JVM hung. |
| The order of locks | Reading the worker's monitors | No cycle found |
| Class loading pins all carriers while a monitor's next owner is an unmounted virtual thread (see JDK-8369019) | A program without Keelson's classes deadlocks in this way on Temurin 25.0.3, and new workers do pin carriers during class loading. 183 concurrent reads of Delta logs used new class loaders and one carrier. | Seen later in a master: [stalls-2](../masters/stalls-2-virtual-threads-deadlock.md) |
