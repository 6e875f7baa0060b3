# Replacing operations that stop advancing

## Problem

In one of three long fault histories, a worker's threads deadlocked while it sent heartbeats and answered health probes. It hosted the publishers, so no commit succeeded for the remaining 8 minutes, although four other workers were healthy.
A running publication had no deadline, and each retry and each new leader chose the same worker. [Removing that deadlock](platform-threads.md) fixes one cause. A hung mount or another deadlock has the same effect.

A list of what the cluster waits for showed the same gap nearly everywhere:

| Wait | Limit before | Now |
|---|---|---|
| Verification, publication, probe, cleanup | None | Monitored |
| Stream restore, barrier, snapshot, state upload | None, apart from a probe of the storage | Monitored |
| Table copy | None | Monitored |
| Worker's event loop | 20 s | 6 s if its thread does not run |
| Worker's network threads for commands | None: the check of the connection ran on the hung thread | 6 s |
| Worker's network threads for streams | The peers' timeouts | 6 s |
| Leader's two event loops, a job's step, a result read | None | Monitored |
| Planning | 4 minutes, and then the job failed | Monitored |
| Batch task | Backup attempts, and 5 minutes | Unchanged |
| An append to the master log | 15 s | Unchanged |

## Options

The hard part is to tell a hang from a PostgreSQL statement that takes an hour, a lock wait, a sink that is down or a slow operator. None of those may be replaced in a loop.

| Option | Assessment |
|---|---|
| A deadline per operation, doubled after each replacement | It terminates, but aborts a statement of 60 s three times, and restarts a job for a slow checkpoint. Kept only as the fallback. |
| Progress calls in the code | Every connector and operator needs them, and a missing one causes false restarts. A long statement still needs a second connection that asks the server about it. |
| The leader times out when progress reports stop | It needs traffic and timers for healthy operations, and the leader must subtract its own pauses. It also loses what the publisher knows: whether it has sent its write. |
| The node samples the operation's threads, and fails the operation itself | Chosen. |

A thread makes progress if its CPU time or allocation has changed, if it is in a socket call, or if it is in a declared wait for another monitored operation. No connector or operator needed a change.
Socket calls count because each client already has a timeout or a watchdog, and because another node would wait for the same server. Kafka's clients wait on other threads, so a wait inside them counts too.
Declared waits make only the cause of a stall fail: a task that waits for a channel is exempt, and the task at the other end is not. For the same reason each step on a state file is its own operation.
Otherwise a source task that keeps polling would hide its hung upload.

The stall becomes an ordinary failure with the code `OPERATION_STALLED`, so the existing code abandons the publisher, raises the token and avoids the worker. The publisher's gate refuses further writes,
and its response says which writes are in doubt. The leader only counts the stalls and sends that count with the next attempt. The first replacement keeps the timeout of 8 s, because a stream task keeps its timeout for life.

The worker names a replaced operation in its heartbeats for as long as its threads stay blocked. That excludes the worker, and a new leader learns it from the first heartbeat.

## Wrong guesses

- The first design monitored an operation from the moment a thread entered it. A hung idle thread never starts its next task, so an operation now counts from its submission.
- A thread that waits for a class's initialization is `RUNNABLE`, so thread states cannot replace the CPU time.
- The leader was to resign for any stall. A script that reads a hung mount would then depose every master in turn, so a thread in a system call is exempt there.
- A wait for a thread that the operation had not started through `BackgroundThreads` looks like a hang. An outage of Kafka showed one such case, the probe of the bootstrap servers, which stalled a publisher twice.
- The exclusion first ended a minute after the thread had continued. It now ends with the next heartbeat.

## Results

In `HungThreadTest`, on a machine with a load average of 40 on 32 cores, the greatest lag of a stream was 9.7 s with a hung publisher and 10.1 s with a hung task (one run each). Before, neither had a time limit.

A history check of 130 s with seed 7 had 16 hangs of 5 to 25 s and three kills of Kafka or PostgreSQL, and no violation. The hangs replaced three publishers and two leaders; the others were too short or hit idle threads.
Its greatest lag was 40 s. That includes the outages and overlapping faults, and was not attributed to them.

## Independent test

A test on real clusters found no wrong total through storage outages, lost workers, hedged conditional writes, row locks of 20 s and pauses of 26 s. It found that healthy operations were replaced:

| Case | Outcome |
|---|---|
| A PostgreSQL login of 9 s made the leader resign four times in 30 s, because pgJDBC connects on its own thread. | Fixed by naming that frame as a client's. The real cluster's case was not run again; `ClientProgressTest` has the real driver. |
| A Java function that waited 10 s in the JDK's HTTP client restarted its stream job twice. | Fixed in the same way. The list of such clients is open-ended, so time in user code probably needs a timeout of its own instead. |
| A function that sleeps for 40 s takes 107 s and four restarts, against 41 s in 0.5.0. | Open, with an upgrade step. |
| A commit of 700 rows whose triggers take 0.1 s each was still being repeated after 150 s, as in 0.5.0 (triggers-1). | Open. The likely cause is the socket timeout of 60 s on statements that `SessionWatchdog` does not cover. |

## What is left

- No test hangs a table copy, an outcome probe or a result read on real processes. They share the mechanism, but their replacement is unverified.
- An endless loop counts as progress. A limit on the CPU time between two storage or sink requests would catch it for publishers.
- The threads that scan monitored directories, compact Delta tables and collect garbage are not monitored. Their hang shows as lag or as growing storage.
- A worker whose thread never returns stays excluded until an operator restarts it. It could drain and exit where a supervisor restarts it.
- A path to a sink that is silent for one worker only still takes the client's timeout.

## Detailed rules

A heartbeat does not prove that a node's work advances, so each node also monitors the operations that the cluster waits for. An operation makes progress while one of its threads runs,
waits for a server, or waits for another monitored operation. A long PostgreSQL statement, a lock wait, a slow operator and a sink that is down therefore cause no replacement.
After 8 s without progress, the node logs the stacks of the operation's threads, and the operation is replaced.

| Operation | Replacement |
|---|---|
| A publisher's verification, publication, probe or cleanup | Another worker repeats it with a higher fencing token. The job's log names the stall. |
| A stream task's restore, input or snapshot, or a write, upload or merge of its state | The job restarts from its last checkpoint on other workers. |
| A copy of an input table | The submission copies its tables again, on the next worker. |
| The leader's event loops, a job's step on the leader, planning, or the read of a result | The leader resigns, and its successor repeats the work in a later epoch. Clients repeat their requests there. |

A thread in an endless loop counts as running. The leader does not resign for a thread that is blocked in a file system, because a script can name one that hangs on every master.
Batch tasks have [backup attempts](../docs/scheduling.md#sharing) and [a timeout of their own](../docs/workers.md#tasks).
