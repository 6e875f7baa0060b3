# A Parquet table with a Spark interval cannot be copied

**Found by** an independent model tester of file readers.

**Symptom.** `CREATE TABLE ... AS SELECT *` is refused for an inferred table. Earlier releases copied the stored integers.

**Cause.** The fix of files-4 infers an interval, which the Parquet writer does not store.

**Fix.** The Parquet writer stores the same integers as Spark, and lists the interval leaves in a property of the footer. Other engines read integers, as they did in the
copies of earlier releases.

Two refusals are right, and now say how to continue. Spark's Delta writer rejects intervals too, and writing BIGINT instead would silently change the type.
An integer in another file has no known unit, such as Arrow's nanoseconds; it was also mixed silently with microseconds if its file came first.

**Test.** `ParquetSchemaTest.writesIntervalsAndKeepsThemApartFromIntegers`.
