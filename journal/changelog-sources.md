# Changelog sources and record formats

## Problem

Debezium delivers at least once. After a restart it repeats changes, so a reader that trusts the offsets moves a total backward, and revives deleted rows. A batch job and a stream job must agree on which changes count.

## Where changes are applied

| Option | Result |
|---|---|
| Retract each event's `before` image | Needs no state, but counts every repetition, and needs `REPLICA IDENTITY FULL`. Not built. |
| Deduplicate with the top-N operator, ordered by position | Never frees a deleted key of `upsert-kafka`, and cannot restore omitted values or detect a key in two partitions. Not built. |
| The scan emits raw changes with five hidden columns, and `ChangeOrder` judges them in a stream operator or in a window function | Chosen. The rules exist once. A stream job pays one read and one write of its store per distinct key of a batch. |

## The case behind each rule

| Rule | Case |
|---|---|
| A position outlives its deletion | A repeated insertion would revive the row. |
| Snapshot and log positions are separate | A transaction that commits after a snapshot can have positions before it. |
| A snapshot row without a position always applies | Incremental snapshots have none. |
| At one position, a deletion precedes an insertion | An update of the database's key is both. |
| An earlier position with a later time is rejected | After a restore of the database, all changes would be dropped as old. |
| A change without a position is rejected in a second partition | Offsets of two partitions have no order. |
| A placeholder takes the previous value | PostgreSQL does not log a large value that an update leaves unchanged. |
| A tombstone that follows no deletion deletes the row, and clears its positions | Compaction can remove the deletion after a job has read the row. The first version skipped every tombstone, and would have kept that row forever. |
| A tombstone whose key cannot be decoded fails the job | The second version skipped it. A dead letter would also keep the row. Comparing its key with the preceding record's would fail only when a restart falls between the two, so the user declares the key's format or `tombstones` = `ignore`. |
| A tombstone without its deletion is rejected in a second partition | It has no position, so its order is unknown. Once a key has had a deletion in another partition, all its tombstones outside the current one are still skipped. |

## When versions are complete

A temporal join must know that no earlier version will arrive, but a tariff topic can be silent for months.

| Option | Result |
|---|---|
| The versioned table becomes idle after 60 s | The first version. A longer outage of Debezium billed events at the old tariff, and the new one became a dead letter. |
| Obey `table.exec.source.idle-timeout` if it is set | Users set it for the partitions of the events, so it states nothing about the versions. Not built. |
| Refuse a script without a declared bound | A busy topic, or one with heartbeats, is safer without any. Not built. |
| Only records advance the watermark, unless the script declares a delay | Chosen. The status names the partition and both remedies. A violated declaration fails the job. |

The declared delay counts from the last time at which a partition had no unread record. Record timestamps would advance it in the middle of the backlog that an outage leaves.
A task stores one latest joined time, not one per key, which would cost a write per event. So a late version also fails the job if its own key had no event.

## Formats

Avro and Protobuf records are decoded into columns by a tree of readers that is built once per schema. The libraries only parse schemas, and are the reference of the tests.
A record whose schema is unknown stops its reader at that offset, while barriers continue. Only the registry's own error code for an unknown id makes a record malformed, because a proxy also answers 404.
The registry client has been tested only against a mock.

## Measurements

Keelson at 0185036f and Flink SQL 2.2.1 (heap state, mini-batch, 3 GB each) alternated from Kafka to Kafka on four cores. They shared those with the broker and a build, on a machine with a load of 50 to 75 on 32 cores,
so only the ratios mean anything. CPU time excludes the JIT threads. The events have eight fields, and both engines' totals were exact.

| Thousands of events per CPU-second | Keelson | Flink SQL | Ratio |
|---|---|---|---|
| Avro, sum per 1,000 keys, 6M events; first, second and third job | 691; 1,382; 1,583 | 240; 333; 345 | 2.9; 4.2; 4.6 |
| The same, 3M events, first job, Keelson under a profiler | 398 | 210 | 1.9 |
| `upsert-kafka`, 10,000 keys, 3M changes, one job, Keelson under a profiler | 333 | 121 | 2.8 |
| Temporal join, 1,000 keys, 4M records, under a profiler; first and second job | 226; 412 | Not measured | |

Protobuf, `avro-confluent`, `debezium-json` and large state are not measured. The target of 2x is therefore shown only for warm Avro jobs with small state.
