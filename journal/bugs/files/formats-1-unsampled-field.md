# A copy lost a field that only an unsampled file had

**Found by** an independent model tester of file formats.

**Symptom.** `SELECT *` dropped a ROW field, and `* EXCEPT` a column.

**Cause.** Only top-level names were verified, and only if a query read every column.

**Fix.** Each nested column that is read is verified at any depth, and the planner asks for the whole verification when a star has
exceptions.

**Test.** `ParquetSchemaTest.refusesFieldAndColumnOfUnsampledFile`.
