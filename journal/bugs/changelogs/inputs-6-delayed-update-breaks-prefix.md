# A delayed changelog row broke the prefix of its partition

**Found by** an independent model tester of inputs. No release had it.

**Symptom.** After partitions were added, a sink had a later update of a partition without an earlier one that omitted a large value. With a long discovery interval, delayed rows stayed unpublished for that long.

**Cause.** An attempt to fix [cdc-6](cdc-6-omitted-value-from-outdated-row.md) delayed single keys, while the other keys advanced. The readers' progress also included the time of their last discovery.

**Fix.** The delay was undone, because it affected every such job, while cdc-6 needs an unread change of the value and ends in a failure. The progress now covers only the known partitions.

**Test.** `ChangelogModelTest.failsAtOlderChangeOfOtherPartitionAfterValueWasTakenFromRow` and `KafkaTest.advancesReadThroughTimeWithoutPartitionDiscovery`.
