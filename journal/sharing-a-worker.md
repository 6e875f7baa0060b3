# Sharing a worker's slots and memory

## Slots

A runaway cross join held every slot, and a job of 0.7 s with weight 1,000 waited for over 20 s. The leader assigned its tasks, but
a worker started one only when another ended.

| Option | Assessment |
|---|---|
| Cancel the long task and rerun it later | Not built. A task that is longer than the gap between other jobs never finishes. |
| Start more threads and leave it to the kernel | Not built. It ignores weights, and a nice value cannot be lowered again without privileges. |
| Suspend at a batch boundary | Chosen. Every long loop already calls `checkCancellation`, so the cost is one volatile read per batch. |

Three rules came from reading what a suspended task can hold. It may be building a shared join table for which another task of
its job waits, so a job's own tasks take turns. It may hold a connection, so it runs about every 5 s whatever its weight. It holds
memory, so it serves revocations while it is parked. The leader also assumed that the last attempt in a worker's queue had not
started, and moved it to idle workers; it no longer moves one that may have run for a second.

## Revocation

Operators are single-threaded, so another thread cannot spill them without a lock per batch. A requester therefore only sets a
target, and the owner's thread spills at its next batch. It spills only operators that are not on its call stack, which is the state
in which they already spill for themselves. A table that is being probed or emitted cannot be revoked. The planner's differential
tests revoke all memory at every 23rd batch.

Revoking whenever a request is refused would spill a large aggregation to save a shuffle writer a cheap flush. Within a task, the
holder must therefore have four times what the requester needs. Other ratios were not measured.

Fetched input, caches and buffer pools keep fixed shares of `MemoryBudget` instead of reservations. Each has a fallback that
needs no coordination, at the price that operators cannot borrow an unused share.

## Shuffle memory

| Workload on two workers | f316c2a | Now |
|---|---|---|
| 40 million rows, 16,000 partitions, 4 slots in 160m | Out of heap; unfinished after 60 s | 20 s |
| 40 million rows, 2,000 partitions, 64 slots in 1500m | Out of direct memory: a 2 MiB buffer per thread | 9 s |

An index took 8 bytes of heap per partition and segment, and less memory means more segments. It is now in the output file. Each
page has a checksum, because a zeroed index would describe empty partitions and lose rows silently. The first version cached only
indexes that had just been written, and took 23.5 s for half of the rows above, against 14.4 s for f316c2a. Consecutive reducers read
the same page, so the last page of each segment is cached too. These are single runs on 4 cores of a loaded machine.

## Cost to the nightly job

Worker CPU-seconds at 20 million scans, on two workers of two slots and 4 cores, with the builds alternating. The new build also
has unrelated changes, and the differences are within the noise of the loaded machine.

| Partitions | f316c2a | Now |
|---|---|---|
| Adaptive; the first run is cold | 44.9, 23.2, 21.0, 21.4 | 40.7, 21.1, 20.6, 22.5 |
| 2,000 | 92.7, 72.5 | 77.4, 78.5 |

## Detailed rules of tasks

A queued task fetches its input first, and takes a slot only when it has every map. A task that waits for a lost map
therefore blocks nothing. Short tasks of one stage follow each other in a slot for about 30 ms and are reported together. Each keeps
its own output and result, so it fails, moves and is recomputed alone.

If a stage's tasks wait 40 ms or more for the first rows of a table, as on S3, each slot's next task starts ahead. It requests its first data and stops at its first batch.
This needs 256 MiB of reservable memory per slot, and pauses while another job has tasks on the worker.

A task that only has to complete its sinks' uploads yields its slot if they buffer at most a sixteenth of a slot's memory. Up to three
tasks per slot wait for storage in this way.

Resource groups share the time of a worker's slots by their percentages, and the jobs of a group in proportion to `job.weight`. When a job that has used less than its share has a task
waiting, the worker suspends a task that has run for 100 ms, or for 5 ms if its job has under an eighth of that share, at its next batch. A suspended task keeps its state, spills if
others need its memory, and continues within about 5 s. A call to a Java function cannot be suspended; the waiting task then runs
beside it. Once 16 more tasks are suspended than the worker has slots, only jobs with a share of a quarter of a slot start further ones.

| Event | What the worker does |
|---|---|
| A task makes no progress for `batch.task.timeout` (default 5 min) | Cancels it and reports `TASK_TIMEOUT` with its stack, file and rows. Time in which stalled tasks wait for a core counts only an eighth. |
| A cancelled task does not return | After 1 s, interrupts it and ends loops in classes from `ADD JAR`. After 3 s, abandons the thread and frees the slot. |
| A source is suspect, silent for 2 s more than the suspect timeout (at least 5 s) or refuses the connection | Reports the task as blocked, keeps what it has, and retries with backoff. It asks sources that have answered only rarely, unless they get new outputs. The leader decides. |
