# Trino's dialect loses the sign of a stored zero

This is trino-1, and L23.

**Found by** a model's comparison with Trino 476.

**Symptom.** The text of a file's `-0.0` is `0E0`. A division by a stored `0.0` fails, because its sign is unknown.

**Cause.** The readers of all formats replace `-0.0` by `0.0`, since hashing, sorting and joins compare bits.

**Fix.** Open. An exact fix needs each reader to supply the sign as a hidden column, `ZeroSignRewriter` to pass that column through operators, and each writer to store the sign.

**Failed attempt.** Each reader reported a `-0.0`, and a batch scan failed if the query converted that column to text or divided by it. The other zeros then counted as positive. It was reverted for two regressions:

- Writers drop the sign too, so a division gave a wrong answer where it had failed ([tokens-4](tokens-4-written-negative-zero.md)).
- It failed correct queries at rows that do not reach the result ([tokens-5](tokens-5-negative-zero-in-dropped-row.md)).

Treating the sign in text as unknown was rejected without an implementation: it refuses `CAST(x AS varchar)` for every column with a zero.

**Test.** `stored_negative_zero_loses_sign.py` and `division_by_stored_zero_fails.py` in `system-tests/known-issues/sql`.
