# The shell read its own CSV table as text

**Found by** an independent model tester of the operator's tools and clients.

**Symptom.** After `CREATE TABLE ... AS` of 10 and 9 into CSV, `MAX` gave 9.

**Cause.** The shell kept the declaration without columns, so the next job inferred their types from the files.

**Fix.** The API does not report a sink's types. The shell therefore keeps no CSV or JSON table that was created without a column list, and says how to declare it.
The cost: reading such a table takes one more statement.

**Test.** `ShellScriptTest.keepsCreatedTableOnlyIfItsTypesAreKnown`.
