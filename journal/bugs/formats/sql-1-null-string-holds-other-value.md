# A NULL string held another row's value after a scan filter

**Found by** an independent model tester of SQL.

**Symptom.** `CONCAT`, grouping and sorting saw a dropped row's text in NULL rows of a delta-encoded Parquet column.

**Cause.** `NullExpansion` pointed NULL rows at the last entry, which is empty only in a dictionary.

**Fix.** It appends an empty entry unless the last one is empty.

**Test.** `ParquetFilterTest.leavesNullRowsOfFilteredDeltaEncodedStringsEmpty`.
