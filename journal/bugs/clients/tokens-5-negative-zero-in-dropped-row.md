# A negative zero in a dropped row fails a query

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** In Trino's dialect, `SELECT CAST(x AS varchar) FROM t WHERE x > 0` failed at a file with a `-0.0`. e39a200f answers it correctly.

**Cause.** `NegativeZeroCheck` covers every row that the scan reads.

**Fix.** Open. An exact check needs the sign as a hidden column.

**Test.** `system-tests/known-issues/sql/negative_zero_in_dropped_row_fails.py`.
