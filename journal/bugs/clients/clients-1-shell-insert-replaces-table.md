# An INSERT in the shell replaced the table

**Found by.** An independent model tester of clients and guards.

**Symptom.** After `CREATE OR REPLACE TABLE t ... AS`, each `INSERT INTO t` succeeded and deleted the earlier rows.

**Cause.** The shell repeats its definitions before each statement, and kept `OR REPLACE` in them. Its regular expression also missed
`TEMPORARY`, so it repeated such a statement with its query.

**Fix.** The shell classifies statements with the planner's parser, and records a created table as a plain declaration in place of any
earlier one.

**Test.** `ShellScriptTest.declaresCreatedTableWithoutReplacingItAgain`.
