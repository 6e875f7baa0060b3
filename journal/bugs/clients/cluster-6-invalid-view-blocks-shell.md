# An invalid view blocked the shell

**Found by.** An independent model tester of the scheduling and client fixes.

**Symptom.** After `CREATE OR REPLACE TABLE` removed a column that a view read, every statement failed, including a replacement of the view.

**Cause.** The shell sent every view with every statement, after the new declaration of the table.

**Fix.** A view that existed when a table was replaced is sent only if its name is a word of the statement, or of another view that is
sent. The target of `OR REPLACE` does not count. A statement that uses the name of an invalid view for something else, such as an alias,
still fails until the view is replaced.

**Test.** `ShellScriptTest.sendsViewsOfReplacedTableOnlyWithStatementsThatReadThem`.
