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

## Detailed rules of timeouts, recovery and retries

The leader does not count its own pauses. If the heartbeats of six workers are late at different times within 30 s, it assumes overload. Silences that start together or end together count as one.
The suspect timeout is then twice the longest such silence, up to half the lost timeout, until 60 s after the overload. The timeouts between workers and for [broken paths](broken-paths.md#detailed-rules) grow with it.
If workers have gone silent in four separate 2 s periods within 30 s and stay silent, a third of the suspect timeout applies, but at least 1 s. Each worker that answers after such a silence cancels one of those periods.
A worker counts as silent if its event loop or a network thread for commands or streams has not run for 6 s, or if one event or a write to its disk has taken 20 s. The leader logs the cause, and the worker logs it with the stacks of its threads.
A worker that fails three tasks which then succeed elsewhere, that alone cannot reach a service, or whose disk fails,
gets no tasks for 60 s. A repeated exclusion doubles, up to 8 minutes. At most 10 workers or 10% are excluded, whichever is
more, and never more than half. New stream tasks and publishers avoid an excluded worker if the others have room.

An output on a suspect or lost worker is recomputed only if an unfinished task or a stage that is not yet planned has to read it.

| Situation | Action |
|---|---|
| The worker is `LOST`, or several `SUSPECT` workers hold outputs of a finished stage | One rerun per slot goes ahead of the job's queued tasks. Those then use the slots that the recovery leaves idle. |
| Only one worker is `SUSPECT`, or the stage is still running | The rerun waits for an idle slot, because the worker may return first. |
| Tasks wait for lost maps of a shuffle, of which at least half are available | Their partitions get [owners](../docs/sub-partitions.md#owners), which fetch the surviving maps meanwhile. All levels of a recovery do so at once. |
| The output is part of a broadcast that most of its readers' workers have cached | It is not recomputed for those readers, which run on these workers. |

| Cause | The job fails after |
|---|---|
| Workers that crash or become `LOST` | 3 with the same task assigned, or [more](../docs/scheduling.md#reclaimed-workers) while workers are often lost; an exit after SIGTERM does not count. After two attempts on crashed or suspect workers, the task runs alone on its worker, and waits while that worker is suspect. That attempt avoids the workers that crashed with the task, if another can run it, and gets no backup as a straggler. If the others stay busy for 30 s, it returns to such a worker. A crash there doubles that wait, up to 8 minutes, and counts only once three different workers have crashed with the task. Until then, after two such crashes, the task runs in a free slot of a busy worker. |
| Crashes that lose outputs which a rerun does not reproduce | 10 restarts of such stages, or one per eight workers if that is more. The count starts again at a crash in a later stage than all earlier ones. |
| Unreachable storage, Kafka or PostgreSQL; expired S3 credentials | `batch.outage-timeout` (6 hours) of retries of one task, on all workers in turn and at most 30 s apart. One attempt counts for at most a minute. |

The counts of errors and crashes are logged, so a failover keeps them, as does the restart of a stage. A new leader waits 35 s for the worker on which a task ran alone, and then counts a crash, unless that worker has returned from an orderly stop.
Such a crash fails the job only as the task's fourth. The workers that were suspect with its earlier attempts count too, unless they register.
