# A DATE beyond 32 bits was stored as another date

**Found by** an independent model tester of the clients.

**Symptom.** `LocalDate.MAX` from a Java function was stored as `+466210-05-14`.

**Cause.** Nothing checked the range, and the Parquet writer kept the low 32 bits.

**Fix.** Functions refuse such a date, and the writer fails with `NUMERIC_OVERFLOW` for any value that its column cannot hold.

**Test.** `ParquetSchemaTest.refusesToWriteDateBeyond32Bits`.
