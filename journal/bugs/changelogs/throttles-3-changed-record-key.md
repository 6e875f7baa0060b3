# throttles-3: an update with another record key got an outdated large value

**Found by** an independent model tester of clients and connectors.

**Symptom.** With `message.key.columns` = `customer_id`, an update set a large value and became a dead letter. The next update changed `customer_id` and omitted that value, and the view had its columns with the value from before the dead letter.
With the default replica identity, Debezium sends such a change as one update with the new record key.

**Cause.** `RejectedChanges` identifies a row by its record key and its primary key together, and does not parse a record whose record key has no dead letter.

**Fix.** Open.

**Test.** `system-tests/known-issues/kafka/changed_record_key_keeps_outdated_value.py`.
