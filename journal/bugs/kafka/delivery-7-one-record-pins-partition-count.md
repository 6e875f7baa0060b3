# One record of another producer restricted a Kafka sink to 3 of 12 partitions

Found by an independent model tester of commits and sinks.

**Cause.** The inference of the key partition count accepted a count that explained one key of librdkafka by chance.

**Fix.** If librdkafka's CRC32 hash explains all sampled keys, and none is a JSON object like the sink's own, the current count is used.
A first fix without that exception moved the single key of a grown topic (followup-9), as a minimum number of keys would too.
One or two foreign JSON keys, or keys of a third hash function, can still match a lower count. That causes skew, but moves no key.

**Test.** `KafkaCommitFaultTest.usesAllPartitionsBesideAKeyThatLibrdkafkaHasAssigned` and `keepsAJsonKeyThatMatchesCrc32InItsPartition`.
