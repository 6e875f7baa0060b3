# A batch upsert with many violations of a unique constraint takes minutes to fail

**Found by** an independent model tester of the fixes of PostgreSQL commits.

**Symptom.** All 200,000 rows of a batch upsert have the same value in a `UNIQUE` column. Expected, as at e39a200f: a rejected row after 2 s. Actual: the job is still verifying its commit after 45 s. With 20,000 rows it failed after 39 s instead of 0.3 s.

**Cause.** `TransactionRows.applyAcceptedRows` now bisects every upsert, also without a handler for rejected rows. `RowBisection.applyRows` isolates each violating row in the first pass, and again in the second, before it rejects one. After that rejection, `DeferredRowSearch` repeats all passes. `MAX_RETRY_COUNT` counts only retry passes that have applied a row, so nothing bounds this.

**Fix.** If no table of the commit may reject rows, the 16th, 32nd, 64th and so on postponed row is checked by `UniqueViolation`: if no unapplied row of the commit has the key of the row that holds the unique value, no order is valid, and the commit fails at once. An exclusion constraint is checked likewise, with its own operators. A pass that applies no row after its first postponed one is not repeated. The violation of an immediate constraint also no longer starts the search for deferred ones.

A lower limit of attempts was rejected, because it would refuse valid commits in which many rows take over the values of later ones.

**Cost.** A trigger, a rule, a view or a cascading foreign key can release the value indirectly, so such a commit still tries each row before it fails: any later row may be the one that releases it.

**Test.** `PostgresRowOrderTest.stopsSearchAtUniqueValueThatNoRowOfTheCommitReleases` and `appliesManyRowsWhoseUniqueValuesLaterRowsRelease`. `triesEveryRowInOnePassBeforeItFailsOnTableWithTrigger` shows what remains.
