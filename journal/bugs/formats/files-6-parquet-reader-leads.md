# A large REAL changed as a DECIMAL, and chunked LZ4 pages failed

**Found by** independent model testers of file formats and of their fixes.

**Symptom.** The REAL 2147483648 was read as 2147483600. A Hadoop LZ4 block with several chunks was reported as corrupt; a file of Spark 4.0
was read correctly.

**Cause.** The conversion used the shortest spelling, and the decoder expected one chunk per block.

**Fix.** A whole number converts exactly, as it does to BIGINT. The decoder reads chunks until the block is complete.

**Test.** `ParquetSchemaTest.convertsOnlyExactValues` and `PageCodecsTest`.
