# One record of another producer restricted a Kafka sink to 3 of 12 partitions

Found by an independent model tester of commits and sinks.

**Cause.** The inference of the key partition count accepted a count that explained one key of librdkafka by chance.

**Fix.** If librdkafka's CRC32 hash explains all sampled keys, the current count is used. A minimum number of keys would instead
move the keys of every small topic that has grown. Both errors remain possible for one or two keys: those of a third hash function
can match a lower count, and those of a grown topic can match CRC32.

**Test.** `KafkaCommitFaultTest.usesAllPartitionsBesideAKeyThatLibrdkafkaHasAssigned`.
