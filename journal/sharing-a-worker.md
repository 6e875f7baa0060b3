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
