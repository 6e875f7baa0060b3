# A wide Parquet file exhausted the heap

**Found by** an independent model tester of file formats.

**Symptom.** 250 columns with dictionaries gave `OutOfMemoryError`.

**Cause.** Dictionaries were not counted, their page buffers were kept, and memory was reserved only after the first batch.

**Fix.** The buffer is released, and the reservation includes dictionaries and follows each page.

**Test.** `ParquetSchemaTest.reservesDictionariesBeforeFirstBatch`.
