# A division takes a written negative zero as positive

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** In Trino's dialect, `1 / x` was `Infinity` for a column that a job had filled with `round(-0.2e0)`. In e39a200f the query failed.

**Cause.** An [attempt to fix L23](trino-1-stored-zero-has-no-sign.md) took a column's zeros as positive if its scan found no `-0.0`. But the writer had already dropped the sign.

**Fix.** The attempt is reverted, so a division by a stored zero fails, as in e39a200f. L23 is open again.

**Test.** `StoredNegativeZeroTest.refusesDivisionByWrittenNegativeZero`.
