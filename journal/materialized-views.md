# Materialized views

**Problem.** A view must follow Kafka and Delta inputs, continuously or on demand, at a cost that follows the change.

| Maintenance | Problem |
|---|---|
| Batch jobs with derived delta queries | A second incremental implementation of each operator. `MIN`, `DISTINCT` and outer joins need rescans or auxiliary tables. |
| **A chain of stream jobs** | The state is stored beside the table, and each refresh restores it. |

`CREATE` and `REFRESH` are stream jobs that succeed at the first checkpoint that has all earlier input. Like a batch job's, their catalog transaction applies with that success, which gives the atomic switch of `OR REPLACE` without another protocol. A freshness adds a successor that never ends.

`ViewMaintainer` derives every action from the replicated jobs and catalog, with request ids that name the previous job. It has no replicated state of its own, so a failover repeats at most a request.

## Rows without a key

A query need not have a unique key, but an upsert needs one. A hash of the row could collide and would scatter over all files. `RowIdOperator` instead stores an id and a count for each distinct row, and the table has the id and the copy's index as hidden columns. This costs one more copy of the view in state. A view that only appends has neither.

## Concurrent refreshes

The success of a `FULL` refresh drops the old table, which cancelled an incremental refresh that still wrote it. Refreshes of one table now wait for each other. `OR REPLACE` cancels them instead, because it is the remedy for a query whose refresh never ends.
A fill first ends the job that maintains the former table. Letting that job run kept the view current, but the new table could then be behind the former one at the switch. Submitting the statements one after another did not reproduce the bug; eight concurrent clients did.

## A wrong guess

A fill of 1 million groups from 10 million rows took 37 s on 4 cores of a loaded machine. Its partial checkpoints seemed to be the cause, since each emits all changed groups. Deferring them while the sources read gave 33 s, within the noise, and was not kept. The profile has 27% in the stream aggregate, 19% in holding, numbering and writing the changes, and 17% in the publisher, which is one thread. A fill therefore costs much more than the batch query.

## Why a large fill was slow

In a fill of 10 million groups from 100 million rows at f4cbeb1c, the job stayed at its initial 4 tasks on 24 slots. It read 4.2 million rows per checkpoint of 5 s, its state reached 4 GiB, and the run was ended after 120 s, at 99 million rows.
With uniform keys nearly every row changes another group, so the aggregate emits a deletion and an insertion per row. At each partial checkpoint, `HoldOperator` looks up and rewrites all of them in a store that exceeds memory.

| CPU-seconds of a fill of 3 million groups from 30 million rows, one profile each, on 4 busy cores | 988137f2 | Shortly after f4cbeb1c |
|---|---|---|
| `HoldOperator`, mostly its lookups | 46 | 39 |
| The aggregate, the writing of state files and the rest | 45 | 46 |
| The publisher, which is one thread | 5.6 | 0.8 |

f4cbeb1c stores no changes that cancel each other, and its publisher does not index the keys for an empty table. A fill is now a [backfill](backfills.md), which has no partial checkpoints.
