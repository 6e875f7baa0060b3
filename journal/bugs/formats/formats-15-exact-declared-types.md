# Declared types that hold the values exactly were refused

**Found by** an independent model tester of file formats.

**Symptom.** DECIMAL(38, 0) as BIGINT and six other pairs failed with `SCHEMA_MISMATCH`.

**Cause.** `ColumnCoercions` lacked them.

**Fix.** Any numeric pair converts value by value or fails, and a column of only NULLs has any type. Inference widens an integer beside a
DECIMAL or REAL.

**Test.** `ParquetSchemaTest.convertsOnlyExactValues` and `infersTypesThatHoldValuesOfAllFiles`.
