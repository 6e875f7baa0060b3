# Consistent reads are refused after a stream job has ended between two sinks

Found by an independent model tester of commits and sinks, as a regression of record-7.

**Cause.** The Kafka and Delta connectors pin a table when a script declares it, and `ReadIsolation` counts a pin as a read. It also
counts a sink without rows in the checkpoint as unpublished, because the log does not record that outcome.

**Fix.** A source now begins a read only when it lists its rows (`TablePins.beginRead`), and the log records the sinks without rows. The dead-letter table
still counts as unpublished, because it gets the checkpoint's rejected rows last.

**Test.** `ReadIsolationTest.pinOfADeclaredTableIsNoRead` and `PartialCommitTest.tableWithoutRowsInAPartlyPublishedCheckpointCanBeReadWithAnyOther`.
