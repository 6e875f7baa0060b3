# Aggregates over updated rows exhausted the heap

**Found by.** An independent model tester of the engine under faults.

**Symptom.** Two aggregates over 800,000 deduplicated rows failed with `OutOfMemoryError` on workers of 512m with two slots.

**Cause.** The buffers of an evaluation had 16 or 32 MiB each, whatever the task's memory share. Each state file also kept its own lookup buffers, and a small share creates many files between two merges.

**Fix.** A buffer has a quarter of the task's share, from 4 to 16 MiB, so a small worker spills earlier. That alone still left two to four restarts per run: a heap dump had 109 of 177 MiB in lookup
buffers. The files of a store now share them.

**Test.** `ChangeBufferTest` and `KeyedStateStoreTest.runsShareLookupBuffers`.
