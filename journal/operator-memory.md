# Operator memory

## Problem

The tasks of a worker, and the operators of a task, share one heap. A task that waits for memory can deadlock with one
that waits for its output, and an operator that takes everything leaves the next one to spill every batch.

## Options

| Option | Outcome |
|---|---|
| Block until another task releases memory | Rejected: needs deadlock detection. |
| Revoke memory from other operators | Rejected: an operator would have to spill on another thread, or in the middle of emitting. |
| A fixed share per slot | Rejected: a lone task could use only its slot's part. |
| Never wait; guarantee half of a slot's part and lend the rest | Chosen. |

An operator may take three quarters of what its task has free, so each later one gets a geometric share, with a floor.

## Failures

- The first version promised stream tasks half of the memory whatever the batch tasks held. Its test failed: two batch
  tasks had taken 2,850 of 4,000 bytes, and the stream's 1,200 did not fit. Batch tasks now leave a quarter as soon as a
  stream task exists. Memory that they took before it started returns only when they end.
- A shared join table was built in its first task's share, while the other slots waited with their shares unused, and it
  spilled (`hash-tables.md`, section 3). It is now built in the shared memory.

## Check

Two workers of 330 MB with two slots each, and one shuffle partition, finished these with the expected results: 10M groups,
4M distinct strings, a full join of 8M by 8M rows, a right join with 4M build rows on one key, and `string_agg` of 5M rows.

## Shares and spilling in detail

An operator that is refused memory spills, and it can also be [made to spill for another](../docs/workers.md#memory).
Three quarters of a worker's task memory can be granted to
spillable data, and the rest is for single batches and values.

| Owner | Share of the spillable memory |
|---|---|
| Stream tasks | Half, in equal parts |
| A batch slot | At least half divided by the slot count, and at most an equal part of what the others leave |
| Shared join tables | Two thirds of what stream tasks leave. A larger table is built by each task. |
| One operator | Three quarters of what the task's other operators leave |

| Operator | When it does not fit |
|---|---|
| Aggregation | Writes its buckets of rows. A table writes its states to 16 hash partitions and merges each, recursively. |
| `DISTINCT` aggregate | Partitions by key and value, so one group's values may exceed memory. |
| Join | Keeps buffered build batches on disk until it indexes them. If the table itself does not fit, partitions both inputs, recursively. For one huge key, or no key, it reads the probe rows once per block of build rows. |
| Sort | Merges sorted runs. |
| Window, top rank | Divides the rows by partition hash. A partition that still does not fit is sorted on disk and read through a cache. |

A batch or a shuffle block has at most 2 MiB of strings, or one row.
