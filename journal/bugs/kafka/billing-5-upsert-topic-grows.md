# An upsert topic that gains a partition keeps old rows

**Found by** an independent model tester of the stream runtime.

**Symptom.** A compacted topic had 46 live rows instead of 20, among them deleted keys.

**Cause.** The producer hashed keys by the current partition count.

**Fix.** The count at the first write of a key is stored, and used from then on. Failing the job instead would be a dead end, because Kafka
cannot remove partitions. Added partitions get no keys. The count is also an offset of a consumer group, from which a cluster with
other storage takes it. If that has expired, `KeyPartitionCount` chooses the highest count that keeps every JSON key in its partition, or asks for it. It first sampled 500 records per partition,
which split a key that followed 600 records of another.

**Test.** `KafkaCommitFaultTest.keepsKeysInTheirPartitionsWhenTopicGrows` and `otherClusterKeepsKeysInTheirPartitionsWhenTopicGrows`.
