# `job resolve` left half of a commit in a Kafka topic

Found by an independent model tester of commits and connectors.

**Cause.** The sweep aborted the hanging part of a committed transaction, as every session does, and nothing sent it again.

**Fix.** After a resolution, the sweep or any other job's session first writes commit markers to those partitions; a second tester found the latter case (brokers-5).
If they were aborted before, the part stays (K1), and Keelson's batch reads of the topic are refused until its next commit.

**Test.** `KafkaCommitFaultTest.resolutionCommitsThePartitionThatGotNoCommitMarker`.
