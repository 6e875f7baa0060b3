# workflow-18: a column that a stream job's INSERT omits cannot be dropped

**Found by** an independent model tester of everyday workflows.

**Symptom.** `ALTER TABLE ... DROP COLUMN` is refused with "the running stream job writes its column", although the job's `INSERT` does not name it.

**Cause.** The sink has all columns of the table, and writes NULL to the omitted ones. The refusal is accurate: the job's files and the hash of their stored names include those columns, so its next commit would fail.

**Open.** One attempt removed the omitted columns from the sink of a new stream job. It allowed the drop, and was reverted for these regressions:

- The new files lacked the omitted columns, and `to_pyarrow_dataset()` of delta-rs 1.5.0 then found no row for `omitted_column IS NULL` (markers-4). Only files that store the column avoid that.
- An `INSERT` that names only partition columns was refused (markers-2).
- An edit was refused if it removed the column list, or named a further column while rows were unpublished.

A fix must keep the NULL columns in the files, and let the committer accept files with a column that has since been dropped.

**Test.** `system-tests/known-issues/streams/unwritten_column_cannot_be_dropped.py`, an expected failure.
