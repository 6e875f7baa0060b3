# A script with specific offsets does not resume after a partition is added

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** The unchanged script was refused with "expected an offset for each partition".

**Cause.** The planner resolved the start offsets of a resumed job too, and also used them to count the partitions.

**Fix.** It resolves them only for sources that the checkpoint lacks. A new job is still refused.

**Test.** `StreamSourceTest.resumesWithSpecificOffsetsAfterTopicHasGrown`.
