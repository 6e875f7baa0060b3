# workflow-18: a column that a stream job's INSERT omits cannot be dropped

**Found by** an independent model tester of everyday workflows.

**Symptom.** `ALTER TABLE ... DROP COLUMN` was refused with "the running stream job writes its column", although the job's `INSERT` does not name it.

**Cause.** The sink had all columns of the table, and wrote NULL to the omitted ones. The refusal was accurate: the job's files and the hash of their stored names include those columns, so its next commit would have failed.

**Fix.** Since protocol version 7, `UnwrittenColumns` removes them from the sink of a stream job, if the Delta table exists and the script does not declare its columns. The job then runs like one whose table has got those columns later.

**Open.** A resume or an edit keeps the columns of its predecessor's sink, because buffered final rows and unpublished commits have them. So a column stays bound if an earlier job of the chain has named it or ran before the activation. So do the columns of a table with a `CHECK` constraint, whose conditions are compiled by column index, and those of a sink that an edit adds.

**Cost.** An edit that names a further column is refused while the job has unpublished rows, and one that removes the column list is refused if the positions differ.

**Test.** `ResumedColumnsTest.keepsTotalsWhenOmittedSinkColumnsAreDropped`, whose last assertion shows the remainder.
