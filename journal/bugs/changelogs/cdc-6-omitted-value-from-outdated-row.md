# After partitions are added, an omitted value comes from an outdated row

**Found by** an independent model tester of changelogs.

**Symptom.** A stream job kept a large value's old text, although an unread update in the old partition had changed it.

**Cause.** The update in the added partition was completed from the last applied row, and the older update was then skipped.

**Fix.** The state records that a value was taken across partitions, and the job fails if an older change then arrives from another
partition. Failing at the completion itself would stop every job after partitions are added. The outdated value can be published until the
older change is read. A batch job orders a key's partitions by name, and so took an old value after a key had moved twice. It now fails in the same way:
the position has a flag for an omitted value, because the function that orders the changes does not see the columns.

**A failed attempt** kept the completed row pending until the readers had passed the other partitions. It [broke the prefix of the row's own partition](inputs-6-delayed-update-breaks-prefix.md) in ordinary use, and was undone.
A fix must hold the job's whole output, as for a partial Delta version.

**Test.** `ChangelogModelTest.failsAtOlderChangeOfOtherPartitionAfterValueWasTakenFromRow` and `DebeziumOrderTest.batchJobTakesNoOmittedValueFromOutdatedRow`.
