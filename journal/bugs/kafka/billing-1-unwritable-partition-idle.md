# The outage of one broker makes punctual events late

**Found by** an independent model tester of the stream runtime.

**Symptom.** A partition was below `min.insync.replicas` for 75 s, and 724 of its events were late.

**Cause.** Its leader answered fetches, so it looked empty and became idle.

**Fix.** The reader compares the in-sync replicas with the topic's minimum, and an unwritable partition counts as an outage. For replicated
partitions it also asks for the leader's log end every 200 ms, because a dead follower hides new records above the high watermark until it
leaves the in-sync replicas. Without DESCRIBE_CONFIGS, any missing replica holds the watermark back.

**Test.** `KafkaClusterTest.isNotCaughtUpWhileFollowerFailureBlocksWrites` and `WatermarkTrackerTest.treatsUnwritablePartitionAsOutage`.
