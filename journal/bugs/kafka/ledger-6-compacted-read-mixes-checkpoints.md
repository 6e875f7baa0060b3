# A query of a compacted Kafka sink read later checkpoints than its other tables

Found by an independent model tester of commits and connectors.

**Cause.** Any old offset gap made the read continue to the partition's current end, although only a compaction past the pinned end can lose a key.

**Fix.** If the query reads another sink of a job that writes the topic, or needs two scans of it (brokers-4), the end stays fixed. After the read, `CompactionProbe` needs one of two proofs.
Either the end is in the active segment, which compaction ignores; Apache Kafka shows that, because a fetch never spans segments. Or every later key still has
a record before the end. Without either, a later key may be new or may have lost its record, and the job fails with `INPUT_CHANGED`.

**Cost.** Such a query fails if a segment rolls and a new key arrives between its submission and its read. It may be planned twice.

**Test.** `KafkaBatchReadTest.compactedReadBesideAnotherTableKeepsItsEndOrFails` and `PartialCommitTest.sourceLearnsWhetherALaterInputSharesItsWriter`.

A [contract](../../bounded-topics.md) has since replaced this fix and its test. `KafkaBatchReadTest` and `KafkaUpsertReadTest` cover it.
The contract had dropped the second proof, which `LaterKeyProbe` restores; see `KafkaBatchReadTest.compactedReadKeepsAFixedEndIfEachLaterKeyStillHasAnEarlierRecord`.
