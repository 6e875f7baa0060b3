# shell-1: the shell never completed a statement with an escaped quote

**Found by** an independent model tester of clients and SQL.

**Symptom.** After `SELECT E'it\'s;', 1;`, the shell waited for more input, also after later statements.

**Cause.** Its pattern for quoted text ignored the backslashes of an escape string.

**Fix.** It has a pattern for escape strings. The statement now reaches the planner, which asks for two quotes instead.

**Test.** `ShellScriptTest.ignoresSemicolonsInQuotesAndComments`, which fails without the fix.
