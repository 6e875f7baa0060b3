# The shell omitted a created table with only a primary key in parentheses

**Found by** an independent model tester of the fixes to the shell and to monitored directories.

**Symptom.** The next statement did not find the table.

**Cause.** The fix of sources-1 inserted a second parenthesized list.

**Fix.** The columns go into the key's parentheses.

**Test.** `ShellScriptTest.declaresCreatedColumnsBeforeThePrimaryKey`.
