# inputs-4: an update gets an outdated large value after a dead letter

**Found by** an independent model tester of clients and connectors.

**Symptom.** A Debezium update changed a large value and set a timestamp to `infinity`, so it became a dead letter. The next update corrected the timestamp and omitted the large value. The view then had its new columns with the value from before the dead letter.

**Cause.** `RowAssembler` drops a malformed record without a trace in its key's state, so `ChangelogOperator` completes the next change from an older row.

**Fix.** Open.

**Test.** `system-tests/known-issues/kafka/omitted_value_after_dead_letter.py`.
