# A scan of a partition or the parent of a Spark stream's output counted uncommitted files

**Found by** an independent model tester of clients and connectors.

**Symptom.** The file of a failed attempt and that of its retry were both read: 200 cents instead of 100.

**Cause.** `SparkCommitLog` looked for `_spark_metadata` only directly in the table's `path`.

**Fix.** Each file is checked against the nearest log: in the listing, or above the `path`'s partition directories. A file that such a log lacks is read if the stream cannot have given it its name; in a partition, that includes the `-c000` of a writer without partition columns. At any other one a batch scan is refused, and a monitored directory waits for the commit and stops if none follows. That costs one listing request per such directory.
A log cannot be seen before its first commit on S3, or below the `path`, or if the credentials do not cover it.

**Failed attempt (adapters-4).** Skipping every file that the log lacks silently hid a partition that a batch job had backfilled, which an independent model tester of the connectors' fixes found.
Waiting without an end hid it from a monitored directory in the same way.

**Why the refusal stays.** A failed task's file and a partitioned batch job's have names of one form, and neither is in the log. `_SUCCESS` does not name its files, and is optional. `scan.on-uncommitted-files` takes the user's decision.

**Test.** `FileLoadTest.readsNoUncommittedFileOfSparkStreamAtAnyPath`, `readsFileThatSparkBatchJobHasWrittenToPartitionOfStream` and `UncommittedFileFilterTest`
