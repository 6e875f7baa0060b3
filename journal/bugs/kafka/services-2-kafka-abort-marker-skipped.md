# One broker kill during a commit duplicates records

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** A consumer got 201,408 committed records for 200,000 rows.

**Cause.** The retry aborted the first attempt while a partition had no leader. Kafka skipped that abort marker, so the retry's commit
marker committed both attempts.

**Fix.** No producer is initialized while a partition has no leader. After the initialization, hanging records are aborted before anything
is sent; see [the skipped commit marker](services-1-kafka-commit-marker-skipped.md). An open transaction therefore blocks consumers of the
other partitions until the leader returns or the transaction times out.

**Test.** `KafkaCommitFaultTest.doesNotCommitRecordsThatGotNoAbortMarker`.
