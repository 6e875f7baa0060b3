# A batch job's sweep leaves an outdated copy of a stream's marker

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** The topic had the ids 1, 2, 2, 3.

**Cause.** The sweep of any job copied the marker of a running stream job.

**Fix.** That of [the outdated marker copy](history-4-outdated-kafka-marker-copy.md).

**Test.** `KafkaCommitFaultTest.ignoresMarkerCopyThatPrecedesTheLastCommit`.
