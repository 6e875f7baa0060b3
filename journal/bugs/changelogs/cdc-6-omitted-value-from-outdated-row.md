# After partitions are added, an omitted value comes from an outdated row

**Found by** an independent model tester of changelogs.

**Symptom.** A stream job kept a large value's old text, although an unread update in the old partition had changed it.

**Cause.** The update in the added partition was completed from the last applied row, and the older update was then skipped.

**Fix.** The state records that a value was taken across partitions, and the job fails if an older change then arrives from another
partition. Failing at the completion itself would stop every job after partitions are added. A batch job orders a key's partitions by name, and so took an old value after a key had moved twice. It now fails in the same way:
the position has a flag for an omitted value, because the function that orders the changes does not see the columns.

A stream job keeps the completed row pending until no older change can be unread. Each reader states in its barriers up to which earlier barrier it has read all its partitions, and
`PendingRowPublisher` publishes the row once that is the second barrier after the change. No timer takes part. The stored row needs protocol version 7.

**Cost.** Such a row is delayed by two or more checkpoints, and by any backlog. Publishing it scans the operator's state, at most 200,000 keys per checkpoint on average.

**What remains.** Debezium's producer writes partitions independently. If it appends the older change only after the job has caught up, as while the old partition has no leader, nothing in the topic announces that change.
The fill or `REFRESH` of a view without a freshness delays no row.

**Test.** `ChangelogModelTest.failsAtOlderChangeOfOtherPartitionAfterValueWasTakenFromRow`, `publishesRowWithValueOfOtherPartitionOnceThatIsRead` and `DebeziumOrderTest.batchJobTakesNoOmittedValueFromOutdatedRow`.
