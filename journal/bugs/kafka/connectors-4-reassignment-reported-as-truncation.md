# A reassigned compacted partition is reported as truncated

**Found by** an independent model tester of clients and connectors.

**Symptom.** A resumed job failed with "The log was truncated to offset 2", although the partition had every unread record.

**Cause.** Compaction had removed all records of the stored leader epoch, so a new replica did not know it and reported a divergence.

**Fix.** If the divergence is not below the fetch offset, the reader forgets the epoch and verifies its last batch instead.

**Test.** `KafkaClusterTest.continuesAfterLeaderEpochThatNewReplicaDoesNotKnow`.
