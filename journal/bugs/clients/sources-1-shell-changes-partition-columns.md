# The shell changed the order and types of partition columns

**Found by** an independent model tester of sources.

**Symptom.** After a partitioned `CREATE TABLE ... AS` into Parquet, later statements saw the partition columns last, and compared a DECIMAL one as text.

**Cause.** The shell kept the declaration without columns, so the next job inferred them from the directory names.

**Fix.** As for nodes-4, the shell declares the table with the column list in the job's log.

**Test.** `ShellScriptTest.keepsCreatedTableOnlyIfItsTypesAreKnown` and `declaresUntypedTableWithTheColumnsOfItsSink`.
