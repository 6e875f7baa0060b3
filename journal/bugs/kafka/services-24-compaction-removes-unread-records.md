# A stream job silently skips compacted records

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** A topic was compacted while the job was stopped. The total was 3 instead of 10.

**Cause.** Only the batch reader looked for gaps between offsets.

**Fix.** A gap is lost input under `scan.on-data-loss`, unless it precedes the partition's end at the job's first start. See also
[aborted records](publish-4-cleaned-aborted-records.md) and [positions of earlier releases](publish-5-upgrade-in-compacted-backlog.md).

**Test.** `KafkaClusterTest.skipsOnlyCompactedRecordsThatPrecedeTheJob`.
