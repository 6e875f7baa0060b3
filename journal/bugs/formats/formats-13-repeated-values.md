# Long repeated Parquet values exhausted the heap

**Found by** an independent model tester of file formats.

**Symptom.** A file of 585 bytes gave `OutOfMemoryError`.

**Cause.** Batches were sized by encoded bytes, and a batch across pages copied its dictionary entries.

**Fix.** Such a batch keeps referring to the dictionary. Nested columns are sized by their value count and the mean length of their
dictionary entries.

**Test.** `ParquetSchemaTest.boundsBatchesOfRepeatedNestedValues`.
