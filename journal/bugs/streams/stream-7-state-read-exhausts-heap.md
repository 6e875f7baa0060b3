# Reading state exhausted the heap

**Found by.** An independent model tester of stream state.

**Symptom.** A join with 220 MB of state failed with `OutOfMemoryError` on a worker of 384 MB.

**Cause.** The list heads of all changed keys were read into one array before the size check, and each level of the split kept its copy.

**Fix.** A read of heads stops at 4 MiB, and the keys are divided after the partial result is released.

**Test.** `KeyedStateStoreTest.stopsReadingValuesAboveLimit` and `StreamLargeStateTest.dividesKeysWhoseHeadsExceedMemory`.
