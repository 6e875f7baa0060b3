# A division takes a written negative zero as positive

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** In Trino's dialect, `1 / x` was `Infinity` for a column that a job had filled with `round(-0.2e0)`. In e39a200f the query failed.

**Cause.** The writer drops the sign, so `NegativeZeroCheck` finds no `-0.0`.

**Fix.** Open. Without the check of divisors, the query would fail again.

**Test.** `system-tests/known-issues/sql/written_negative_zero_divides_as_positive.py`.
