# A sink topic that is recreated during a commit goes unnoticed

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** The job kept running, and the new topic had only the keys that changed afterwards.

**Cause.** The commit read the old topic's marker, and wrote its own to the new topic.

**Fix.** A session belongs to one topic id, which is compared after the marker is written and before EndTxn. The retry finds a topic without
the predecessor.

**Test.** `KafkaCommitFaultTest.detectsTopicThatIsRecreatedDuringCommit`.
