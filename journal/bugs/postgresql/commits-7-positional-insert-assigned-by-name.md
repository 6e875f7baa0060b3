# A positional INSERT into PostgreSQL assigned by name

Found by a model that fixed tables-7 for Delta tables. If another job created the table after the submission, with the same names in another order,
the values went to other columns than in a later run of the same script.

**Cause.** A sink without declared columns takes the query's names while its table is missing, and the commit matched them by name.

**Fix.** The first commit of such a sink fails with `SINK_CONFLICT` unless the table starts with those columns, in that order.

**Test.** `PostgresCommitTest.refusesPositionalInsertIntoTableCreatedWithOtherColumnOrder`.
