# A foreign inheritance child fails every append

**Found by** an independent model tester of the fixes to sinks and scheduling.

**Symptom.** Each commit is retried with a `NumberFormatException`. 272d3c3b appends the rows.

**Cause.** `TargetTable` finds foreign tables with `pg_partition_tree`, which omits inheritance children.

**Fix.** It follows `pg_inherits`, which has both kinds. Such a table is not checked for reloads.

**Test.** `PostgresCommitTest.appendsBesideAForeignInheritanceChild`.
