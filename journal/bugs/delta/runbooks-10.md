# runbooks-10: a Delta sink that is ahead of the log cannot be restored

**Found by** an independent model tester of the operator's procedures.

**Symptom.** After the recovery from one surviving master, a stream job failed with "Restore the table to commit 2". `RESTORE TABLE` to that version removed the later rows, but the resume was refused because the table "holds commit 4".

**Cause.** The marker is a `txn` action, which `RESTORE` does not roll back. Only the deletion of the later files of the table's log makes the resume succeed, and no document describes that.

**Fix.** The error advises a new job on an empty table, which works for every sink, and says that only a backup with the earlier marker lets the job resume.

Taking back the marker in `RESTORE` was rejected by reasoning. It would help only Delta sinks of jobs without state, because the lost records have already made the earlier checkpoint's files garbage.

Continuing from the sink's commit has no fix either: that checkpoint's source positions and list of state files were only in the lost records. A copy of each checkpoint in the storage would put the storage on the path of every commit.

**Test.** `SinkContract.refusesSinkThatIsAheadOfTheLog`.
