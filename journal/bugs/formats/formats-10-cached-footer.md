# A replaced Parquet file was pruned by its predecessor's footer

**Found by** an independent model tester of file formats.

**Symptom.** A query counted 0 rows instead of 1.

**Cause.** The cache key had only the URI, length and modification time.

**Fix.** The key of a local file has its inode and change time too, which costs one `stat` per lookup.

**Test.** `ParquetSchemaTest.readsFooterOfReplacedFileWithSameLengthAndTime`.
