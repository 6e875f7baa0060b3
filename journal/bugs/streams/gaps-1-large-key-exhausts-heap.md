# One large key exhausted the heap

**Found by.** An independent model tester of the latest stream fixes.

**Symptom.** `MIN` over 3,000,000 updated rows of one group failed with `OutOfMemoryError` on a worker of 512m.

**Cause.** A merge loads one bucket per file, and the key's rows [shared buckets of 32 MiB](gaps-2-large-key-shares-one-bucket.md).

**Fix.** Those buckets have about 256 KiB.

**Test.** `RunLayoutTest`.
