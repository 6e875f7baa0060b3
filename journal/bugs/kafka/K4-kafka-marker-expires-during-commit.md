# An expired Kafka marker leaves a commit's outcome to the operator

**Found by** a model's review of the documented limits; a model tester reproduced it.

**Symptom.** After an outage from the middle of a commit past `offsets.retention.minutes`, the job failed. A wrong
`sink.last-applied-commit` lost or doubled the commit.

**Cause.** The intent named a record of the commit, but nothing read it.

**Fix.** `CommitResolver` reads the intents' records, and they take precedence over the option. The option is still needed if the response
to EndTxn was lost and Kafka has then deleted both the marker and every named record. A committed and an aborted transaction then leave the
same topic, so only the consumers know. After a leader change, that also holds for one partition's deleted records ([commits-3](commits-3-compacted-abort-looks-committed.md)).

**Test.** `KafkaTest.findsCommitInTopicAfterItsMarkerHasExpired` and `KafkaCommitFaultTest.repeatsAbortedCommitWhoseMarkerHasExpired`.
