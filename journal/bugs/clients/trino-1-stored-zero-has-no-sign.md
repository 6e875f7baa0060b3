# Trino's dialect loses the sign of a stored zero

This is trino-1, and L23.

**Found by** a model's comparison with Trino 476.

**Symptom.** The text of a file's `-0.0` is `0E0`. A division by a stored `0.0` fails, because its sign is unknown.

**Cause.** The readers of all formats replace `-0.0` by `0.0`, since hashing, sorting and joins compare bits.

**Fix.** In a batch job, each reader reports a `-0.0`, and the scan fails if the query converts that column to text or divides by it without comparing it. The other zeros are then known to be positive.
Cost: the scan also fails for a row that the query drops, or for a column of a view that the query does not read.

**Remaining.** Stream jobs, materialized views and computed columns have no check. A divisor that the script compares, or that belongs to the target of a correction, still fails at a zero: checking it would refuse `x / y WHERE y <> 0`.
An exact fix needs each reader to supply the sign as a hidden column, and `ZeroSignRewriter` to pass that column through operators.

**Test.** `StoredNegativeZeroTest`, and `trino_zeros.txt` of `CatalogStatementTest`.
