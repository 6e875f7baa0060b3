# K17: Large results of a Java function exhausted the heap

- **Found by:** the developers' notes on memory; an independent model tester of the clients reproduced it.
- **Symptom:** Results of 1 MB that followed small ones failed the job with `OutOfMemoryError`, which can also hit other tasks.
- **Cause:** The result column was reserved only after the last row of a batch.
- **Fix:** It is reserved as it grows, as those of built-in functions are. The task fails with `OUT_OF_MEMORY` and the size.
  A Java aggregate is measured after its first row, and then about once per 2 MiB of growth.
  That missed sudden growth after many small rows, so it is also measured whenever its thread has allocated 1 MiB.
- **Array caches:** Each thread cached at least 800 KiB outside the budget, so 200 threads exhausted a small heap (`ThreadArrayCacheTest`). The caches are now softly referenced.
- **A new stream's memory:** This was harmless. A refused stream task asks batch tasks to spill and moves its own state to disk. Only memory that cannot be spilled is
  not returned, for which the manual promises `OUT_OF_MEMORY` after a minute. In one attempt, a stream with
  200,000 keys published all rows while a batch task held all but 600 KiB of the reservable memory.
- **Test:** `ExpressionMemoryTest.failsForLargeResultsOfJavaFunctionThatFollowSmallOnes` and
  `OrderedAggregatesTest.reservesStateOfUserFunctionWithinABatch`.
