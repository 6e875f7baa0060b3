# Final rows with large payloads exhausted the heap

**Found by.** An independent model tester of the engine under faults.

**Symptom.** A job with 8,000 buffered rows of 32 KiB failed with `OutOfMemoryError` when they became final, and so did each resume.

**Cause.** The buffer's keys are whole rows. Its scan, and `ChangeBuffer`, built batches of 4,096 rows whatever their size.

**Fix.** Both limit a batch to about 2 MiB.

**Test.** `KeyedStateStoreTest.scansLargeKeysInBatchesOfBoundedSize` and `ChangeBufferTest`.
