# A checkpoint could precede the copy of its key

**Found by** an independent tester of tokens and stored zeros, as a lead from the code. It was not reproduced on a cluster.

**Symptom.** If the storage refused the write of `checkpoint-keys/` and `encryption.key` was then lost, no checkpoint in the log would be readable.

**Cause.** A background thread of the leader stored the copy, and checkpoints did not wait for it.

**Fix.** The leader logs the key's id once it has stored the copy. Until the log has that id, writing a checkpoint stores the copy first. A check per process would stall jobs after a failover during an outage of the storage.

**Test.** `StoredFormatTest.encryptsCheckpointUnderAKeyThatOutlivesTheMastersKey` and `writesCheckpointWithoutTheStorageIfTheLogRecordsTheKeysCopy`.
