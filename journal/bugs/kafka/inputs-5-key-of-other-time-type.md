# inputs-5: a Kafka sink accepts another date or timestamp type for its key

**Found by** an independent model tester of clients and connectors.

**Symptom.** One job wrote a topic with a TIMESTAMP key, and another with TIMESTAMP_LTZ. One row then had two record keys, which can be in different partitions.

**Cause.** `KeyFieldCheck` gives one form to all types whose JSON is a string or a nested value.

**Fix.** Open.

**Test.** `system-tests/known-issues/kafka/key_of_other_time_type.py`.
