# A ROW without any declared field in one file was refused

**Found by** an independent model tester of file formats.

**Symptom.** The submission failed with `SCHEMA_MISMATCH`.

**Cause.** The reader had no leaf from which to take the definition levels.

**Fix.** It reads and drops one stored field. Only a table in which all files lack the fields is refused.

**Test.** `ParquetSchemaTest.readsRowWhoseFieldsOnlySomeFilesHave`.
