# Failures inside a worker

## Corrupt input

A reader finds a wrong checksum only while its task runs, and its input then mixes maps from many sources.

| Option | Verdict |
|---|---|
| Verify each block on arrival | Not built. It checksums everything twice, and does not cover local files or fetched data on disk. |
| Fail the attempt and let the leader find the output | Not built. The leader does not know which source sent which map, and the failure would count against the task. |
| Run the attempt again on the same worker, and ask the sources to verify first | Chosen. |

Only the holder can tell a bad file from a bad transfer, so only it deletes an output and reports the loss. One flag on
the read does this for local files, remote files, broadcasts and copies. In `ShuffleFaultTest`, a corrupt or truncated file
under a 2,000-way reduce costs one recomputed task and no failed attempt.

A pack file needed one more rule. If it is deleted while the worker has it open, recomputed outputs would be appended to a
new file of the same name and read through the old descriptor, and be lost again. So any loss starts a new pack.

## A task that never returns

The JVM cannot stop a thread. Abandoning it frees the slot but not the core, and four attempts would leave four cores
spinning. Exiting the process needs a supervisor and fails other jobs' tasks. So the job's class loader inserts a check
before each backward branch in user code, and abandoning is only the last resort, for loops inside the JDK. The cost of
the check was not measured. Timeouts count ticks of the event loop, so a paused process times nothing out.

## Finding the leader

A worker sends heartbeats to every master while none replies, and registers with the one that does. It keeps its control
connection while the leader is silent, so a pause of the leader causes no registrations.

`PoisonedTaskTest` once timed out, with a healthy job unfinished after 180 s, while a 600-worker run held the machine at a
load average over 1,400. Its logs were lost. With the cluster on one core beside 6, 12 and 18 busy loops, the poisoned job
failed after exactly 3 crashes each time, and the healthy job either finished or was still recomputing after 45 s. That
suggests starvation and does not prove it. Reading the code did show a possible livelock: a worker gave up a handshake
after 3 s however slow the master was. That timeout now doubles, up to 12 s.
