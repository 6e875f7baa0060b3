# A stream job continues on a restored Kafka sink

**Found by** an independent model tester of backups and restores.

**Symptom.** The topic had only commit 4 of 4, and the job was running.

**Cause.** An absent marker was inferred from the intents or the copy, without a look at the topic.

**Fix.** The last intent's records must exist with their checksums, or lie where retention or compaction has removed them. A restored
partition that other producers have filled beyond that offset, and that retention has then emptied, looks like an intact one.

**Test.** `KafkaCommitFaultTest.detectsRestoredTopicThatHasNoMarker`.
