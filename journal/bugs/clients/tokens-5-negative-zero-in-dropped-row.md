# A negative zero in a dropped row fails a query

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** In Trino's dialect, `SELECT CAST(x AS varchar) FROM t WHERE x > 0` failed at a file with a `-0.0`. e39a200f answers it correctly.

**Cause.** An [attempt to fix trino-1](trino-1-stored-zero-has-no-sign.md) failed the scan at every `-0.0` that a reader decoded, whether or not its row reached the result.

**Fix.** The attempt is reverted, and trino-1 is open again. Limiting the check to queries without a filter, an aggregate or a limit is not enough:
a reader also decodes the rows that a deletion vector removes, so the check failed a correct `SELECT CAST(x AS varchar) FROM t`.

**Test.** `returnsResultThatDoesNotDependOnTheSign` and `ignoresNegativeZeroInRowOfDeletionVector` of `StoredNegativeZeroTest`.
