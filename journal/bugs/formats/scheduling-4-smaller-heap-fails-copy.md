# scheduling-4: the smaller heap fails a Parquet copy

**Found by** an independent model tester of the fixes to workers.

**Symptom.** A worker of 200m fails a copy of 20 string columns with `OUT_OF_MEMORY`. 272d3c3b completes it.

**Cause.** The fix of K16 lowered that heap from 93 to 55 MiB.

**Fix.** The Parquet writer's pages and dictionaries shrink with the heap; see [the JVM settings](../../jvm-settings.md).

**Test.** `SmallWorkerTest.copiesParquetStrings`.
