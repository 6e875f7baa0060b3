# truncates-1: a TRUNCATE became a dead letter, and its rows stayed

**Found by** an independent model tester of clients and connectors.

**Symptom.** With a dead-letter table, a materialized view of a Debezium topic kept all 1,000 rows after a `TRUNCATE`, and its refresh succeeded with one more dead letter. A batch job on the topic failed.

**Cause.** The event was an ordinary malformed record, although its dead letter names none of the rows that it leaves wrong.

**Fix.** `TopicReader` fails at the event, unless `scan.on-data-loss` is `skip`. Applying it would need the event in every task that has keys, in order with the changes of all partitions.

**Test.** `KafkaFormatsTest.failsAtTruncateUnlessLostInputIsSkipped`.
