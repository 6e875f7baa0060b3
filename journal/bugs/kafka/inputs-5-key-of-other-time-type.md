# inputs-5: a Kafka sink accepts another date or timestamp type for its key

**Found by** an independent model tester of clients and connectors.

**Symptom.** One job wrote a topic with a TIMESTAMP key, and another with TIMESTAMP_LTZ. One row then had two record keys, which can be in different partitions.

**Cause.** `KeyFieldCheck` gives one form to all types whose JSON is a string or a nested value.

**Fix.** VARBINARY and each nested type have their own form. The type of time is stored for each key field apart from the form, because a VARCHAR can have the text of any of them. Without stored types, the text of the recent keys shows the type of time.
A recent key does not show whether a string is Base64, and its nested fields are not compared.

**Test.** `KafkaBatchWriteTest.refusesKeyOfAnotherTimeType`, `refusesBinaryKeyAfterStringKey` and `refusesNestedKeyWithOtherFields`.
