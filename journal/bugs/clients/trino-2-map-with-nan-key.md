# A map with a NaN key was not distinct from itself

**Found by** a model's comparison with Trino 476.

**Symptom.** In Trino's dialect, `m IS DISTINCT FROM m` was false for a map with a NaN key. Trino gives true.

**Cause.** Keelson compares stored bits, and Trino looks up each key by equality.

**Fix.** `TrinoOperators` also tests the first operand for such a key, at any depth.

**Remaining.** `DISTINCT`, `GROUP BY` and `array_distinct` still merge such maps. They compare stored bits in operators that both dialects share.

**Test.** The `:nanmap` case of `TrinoReferenceTest`. For the rest, the last scenario of `trino_zeros.txt`.
