# The shell forgot a CSV table, and declaring it did not repair its views

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** After `CREATE OR REPLACE TABLE ... AS` into CSV and the advised declaration, a view of the table failed with "Table not found".

**Cause.** The shell dropped the untyped definition, and appended the new one after the view.

**Fix.** A placeholder keeps the table's index. The declaration is still required, which is a known issue: the API does not report a sink's types, and inferring them gave wrong results.

**Test.** `ShellScriptTest.declaresUntypedTableBeforeItsViews`.
