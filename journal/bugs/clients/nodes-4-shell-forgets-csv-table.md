# The shell forgot a CSV table, and declaring it did not repair its views

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** After `CREATE OR REPLACE TABLE ... AS` into CSV and the advised declaration, a view of the table failed with "Table not found".

**Cause.** The shell dropped the untyped definition, and appended the new one after the view.

**Fix.** A placeholder keeps the table's index. The job's log states the sink's columns, and the shell declares the table with them, so it asks for a declaration only if that fails.
The cost is one log record per created CSV, JSON or partitioned Parquet table.

**Failed attempt.** A query with `WHERE FALSE LIMIT 0` also returns the types, but it computes all aggregations of the query first.

**Test.** `ShellScriptTest.declaresUntypedTableBeforeItsViews` and `declaresUntypedTableWithTheColumnsOfItsSink`.
