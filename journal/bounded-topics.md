# One version of a bounded topic

## Problem

A bounded read pinned only end offsets, which do not determine a topic's rows.

| Symptom | Cause |
|---|---|
| A paid invoice counted as open: 1,180 cents instead of 180 | Tombstones yielded no row, and a primary key was refused with the advice to use `ROW_NUMBER`. |
| 1 row instead of 100 | The read ended at the last stable offset, before another producer's open transaction. |
| Two scans differed, or failed with `INPUT_CHANGED` | Compaction ran between them. `CompactionProbe` tried three proofs that it had not. |

## Options

They were compared by their failure cases. Only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| What is copied | Decoded rows, per declaration | Two declarations still see two versions. |
| | Undecoded records once, and one bit per record and declaration | Chosen. Tasks still decode in parallel. |
| What identifies a row | The record key's bytes | A topic that is keyed by customer, with the order id as its primary key, silently loses orders. |
| | The record key, decoded as JSON | Refuses the common text and binary keys. |
| | The primary key in the value; a tombstone deletes what was written under its record key | Chosen. It needs a second sort if the topic has tombstones. |
| Where upserts are resolved | Window operators that the planner adds | Parallel, but needs hidden columns in the planner, and every stream task would repeat it. |
| | Hash ranges in several passes over the copy | The passes grow with the key count. |
| | An external sort in the copier | Chosen. One thread limits its rate. |
| When the end may move | Never; plan again | A topic whose segments roll during every copy could not be read. |
| | Always while the snapshot is opened | A long copy would defer the commits of the topic's writer, and fail beyond the deferral's 30 s. |
| | Freely, unless the job reads another sink of the writer; then for 3 s while the snapshot is opened | Chosen. `ReadIsolation` repeats a submission that a commit overlaps. |

`ActiveSegmentProbe` proves that records in the last segment have replaced nothing yet. Without it, any old offset gap in a busy topic would move the end.
Where the end cannot move, `LaterKeyProbe` tries a second proof: every later key still has an earlier record.

A copy can also read a record and miss its tombstone, if that expires in between. So the copier counts the records before each partition's last gap again,
and [compares their keys](bugs/kafka/L9-slow-compaction-expires-tombstone.md) if any has disappeared.

## What an independent model tester found

| Symptom | Wrong assumption | Rule now |
|---|---|---|
| A stream's totals kept a deleted row | A dead letter accounts for a tombstone | The job fails unless `scan.on-tombstone` is `skip`. |
| A row that had moved from the record key `{"depot":1,"id":1}` to `{"depot":2,"id":1}` was lost | The old key's tombstone is the row's last change | A tombstone turns its records into deletions at their own offsets. Only a key of exactly the key columns names a row. |
| A table without a key kept a deleted row | Producers spell a JSON key alike | Keys are compared as JSON values. |
| A row that the sink had deleted could return | Earlier producers used the sink's record keys | The first write to a compacted topic checks every record. |
| An upsert erased its omitted columns | A sentence in the docs suffices, although other sinks keep them | It is refused. |

`TopicCopyFaultTest` kills the worker or the leader during a copy.

## What cannot be known

A record does not name its transaction's other partitions. Without a moment at which the stable offsets equal the high watermarks, the job gets a warning or is refused.
A first design warned on every busy topic; `DescribeProducers` now shows when no producer uses transactions.

## Costs

A sum over 6 million records took 2.0 s without a primary key, and 18.4 s as upserts of 3 million keys. Each is one run on workers of 512m, on four cores of a
host with a load average of 60. The sort uses one thread, so it is the first thing to distribute.

A submission waits for open transactions, also for those of this cluster.

## Tests that the contract changed

All are in `KafkaBatchReadTest`. The model test is `KafkaUpsertReadTest`.

| Former test | It expected | Replacement |
|---|---|---|
| `batchReadIncludesACommitBehindAnotherProducersTransaction`, `batchReadsBesideAStreamJobSeeOnlyWholeCommits` | A plan during an open transaction | The same tests expect the plan to wait. |
| `batchReadSplitsOverlappingTransactionsOfOtherProducers` | The bug | `batchReadHasAWholeTransactionThatAnOpenOneInterrupts`, `batchReadWarnsOrFailsIfTransactionsAlwaysOverlap` |
| `laterScanLacksASupersededRecordThatAnEarlierScanHasRead` | The bug | `laterScanHasASupersededRecordThatAnEarlierScanHasRead` |
| `compactedReadBesideAnotherTableKeepsItsEndOrFails` | A refusal | `compactedReadBesideAnotherTableHasNoCommitAfterItsSnapshot` |
| The four `repeatedScan` tests | A fixed end, or a refusal | The three `compactedReadContinues` tests |
