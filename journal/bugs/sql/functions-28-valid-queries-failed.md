# functions-28: Five kinds of valid query failed

- **Found by:** independent model testers of functions and of clients, and a model developer who read the fix of sql-4.

| Symptom | Cause | Fix |
|---|---|---|
| The default of `LAG` or `LEAD` failed for a row that did not need it. | It was computed before the window. | A default that can fail is computed afterwards, where a second call finds no row. |
| A scalar subquery with a Java call was "not being grouped" although it was a key. | The tags of its calls had their positions in the script. | Each scalar subquery numbers its own calls, and has one tag that grouping ignores. |
| `x = ANY(ARRAY_AGG(y) OVER (...))` was refused. | The array was bound inside the generated subquery. | It is a parameter. |
| A nested block comment was a syntax error, and the shell ran the statements inside it. | A comment ended at the first `*/`. | Comments nest. A glob such as `scans/*.csv` opens none, and a script with an unbalanced comment is read as before. The shell waits for the missing `*/`. |
| `N'中'` was refused. | Calcite gives such a literal the Latin-1 character set. | The lexer drops the prefix. |

- **Test:** `QueryStructureTest`, `UserFunctionTest.matchesSubqueryWithEqualKey`, `FunctionTest` and `ShellScriptTest`.
