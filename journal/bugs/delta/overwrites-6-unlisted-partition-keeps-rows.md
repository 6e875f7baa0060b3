# overwrites-6: A partition that a list omits keeps the rows that the filter excludes

- **Found by:** a model review of the rules for overwrites that read their table.
- **Symptom:** `id <> 2 AND day IN (SELECT day FROM scans WHERE amount <> 20)` succeeds, and row 2 stays if it has that amount and is alone in its day.
- **Cause:** A list that is filtered on other columns states the selection, as `day <> 2` does. The job fails only for an emptied partition that the list includes.
- **Fix:** None. An attempt made `JoinSelection.mayLackEmptiedPartitions` true for every filtered list. That also refused
  `email = 'kept' AND region = (SELECT region FROM t WHERE id = 1)`, an ordinary rewrite of one partition, and was undone.
  Both forms select partitions by one column and rows by another, so only the author knows whether an omitted partition is meant to be emptied.
- **Test:** `OverwriteTest.leavesScannedPartitionUnwrittenOnlyWithOption`.

A [contract](../../overwrite-contract.md) has since replaced these rules. The job now fails unless the script sets `batch.overwrite.unwritten-partitions` = `keep`.
