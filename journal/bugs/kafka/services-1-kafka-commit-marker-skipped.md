# A successful job's Kafka records hang, and a later abort deletes them

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** A partition lost its leader just before EndTxn. The job succeeded with invisible records, and the next aborted transaction on
the topic aborted them too.

**Cause.** Kafka 4.4 writes no transaction marker to a partition without a leader, and still completes the transaction. The next marker of
the same producer id decides the records. All jobs on a topic share that id.

**Fix.** A commit is reported only after `describeProducers` shows that it has ended in every partition. Each new producer first stores any
hanging offsets with the coordinator's outcome, and aborts them in a transaction without records. An intent names the first record of each
partition, and the partition of each record is deterministic, so the owner reads which partitions are committed and sends only the others.

The first design committed the hanging records in an empty transaction. It was dropped before it ran: if that transaction is fenced or its
worker dies, the coordinator aborts it, and the records are lost. An abort can be repeated.

A commit now makes about six more broker requests and one more storage listing, and waits while any partition has no leader. Records that an
earlier release left hanging cannot be sent again, so the job waits and names their offsets instead of aborting them.

**Test.** `KafkaCommitFaultTest.resendsOnlyThePartitionThatGotNoCommitMarker` and `doesNotAbortHangingRecordsOfEarlierRelease`.
