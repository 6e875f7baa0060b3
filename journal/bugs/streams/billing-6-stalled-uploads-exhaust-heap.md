# Stalled uploads exhausted a worker's heap

**Found by.** An independent model tester of the billing job.

**Symptom.** While S3 was paused, a job with 25 KB of state reached 1,495 threads and `OutOfMemoryError`.

**Cause.** Inline snapshots let checkpoints complete, and each started another upload per store.

**Fix.** A store uploads at most four new runs at once, and a snapshot waits above 160 pending uploads. Queued uploads of a closed store do
not start. The inline state of all operators together is bounded too.

**Test.** `KeyedStateStoreTest.boundsUploadsWhileStorageStalls`.
