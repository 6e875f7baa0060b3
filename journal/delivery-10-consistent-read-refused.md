# Consistent reads are refused after a stream job has ended between two sinks

Found by an independent model tester of commits and sinks, as a regression of record-7.

**Cause.** The Kafka and Delta connectors pin a table when a script declares it, and `ReadIsolation` counts a pin as a read. It also
counts a sink without rows in the checkpoint as unpublished, because the log does not record that outcome.

**Not fixed.** No fix has been attempted. The refusal stays, because without it a query can silently see a part of a checkpoint.

**Test.** `system-tests/known-issues/history/declared_table_refuses_read.py`, an expected failure.
