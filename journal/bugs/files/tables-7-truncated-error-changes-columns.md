# A truncated 404 response made an INSERT assign by name

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** An INSERT into a table that was declared without columns wrote its values into other columns.

**Cause.** The 404 for `_last_checkpoint` lost its error code and became `PATH_NOT_FOUND`, which the planner took for a missing table.

**Fix.** `S3ResponseVerifier` retries a 400 or 404 response without a complete error document.

The same assignment by name followed if another job created the Delta table between submission and commit. The plan now marks such a sink,
and its first commit fails with `SINK_CONFLICT` unless the columns have the same order.

**Test.** `S3ServerFaultsTest.retriesIncompleteNotFoundResponse` and `DeltaSinkPlanningTest.refusesPositionalInsertIntoTableCreatedWithOtherColumnOrder`.
