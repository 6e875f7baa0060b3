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
