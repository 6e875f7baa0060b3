# With Debezium's defaults, the rows of a truncated table stay

**Found by** an independent model tester of suspected faults.

**Symptom.** A sum was 1,007 instead of 7 after a `TRUNCATE`.

**Cause.** Debezium skips the operation unless `skipped.operations` is changed.

**Fix.** None is possible in the reader: the topic is the same with and without the `TRUNCATE`. The manual now requires
`skipped.operations=none`, with which the [job fails](truncates-1-dead-letter-keeps-rows.md).

**Test.** `DebeziumFormatTest.rejectsAmbiguousOrInapplicableChange` covers the record.
