# Spark's backslashes, lengths and intervals were ignored

**Found by** an independent model tester of connectors, with Spark.

**Symptom.** A quoted CSV value kept its doubled backslashes, a `VARCHAR(3)` column of a Delta table accepted longer text, and an interval
of one day was inferred as 86400000000.

**Cause.** Spark records these conventions only in file names and in its own metadata.

**Fix.** A file with Spark's name pattern and a possible escape asks for `csv.escape-character`; other files follow RFC 4180. Planning
adopts the lengths of top-level columns. `SparkIntervals` takes interval types from the footer, and a declared integer still reads the
stored count.

Three related leads need no change. `CHAR(n)` is read as stored, since Keelson never pads. A timestamp partition value without a zone gives
the same instant as in Spark's UTC session, and neither the log nor the data file names the writer's zone. No directory name gives Spark an
empty string, and writing NULL instead would change the value.

**Test.** `TextVariantsTest.asksWhetherBackslashInFileOfSparkIsEscape`, `DeltaSharedTableTest.rejectsValueAboveLengthThatSparkHasDeclared`
and `ParquetSchemaTest.infersIntervalsFromSchemaOfSpark`.
