# throttles-3: an update with another record key got an outdated large value

**Found by** an independent model tester of clients and connectors.

**Symptom.** With `message.key.columns` = `customer_id`, an update set a large value and became a dead letter. The next update changed `customer_id` and omitted that value, and the view had its columns with the value from before the dead letter.
With the default replica identity, Debezium sends such a change as one update with the new record key.

**Cause.** `RejectedChanges` identified a row by its record key and its primary key together, and did not parse a record whose record key had no dead letter.

**Fix.** `OutdatedRows` identifies a row by the hash of its primary key, which is read from the record key or else from the value. Only a dead letter without a readable primary key is stored under its record key.
A record cannot be skipped by its record key's hash: a complete change under a new record key must also remove the entry.

**Cost.** While a partition has an entry, each record's key is parsed once more, and so is its value if the key lacks the primary key. This was not timed. Such records are looked up twice in the Bloom filter, which doubles their false matches.

**What remains.** A new record key can move the row to another partition, and a dead letter without a readable primary key identifies no row. Both are part of [inputs-4](inputs-4-omitted-value-after-dead-letter.md).

**Test.** `KafkaFormatsTest.rejectsOmittedValueOfRejectedRowUnderAnotherRecordKey`.
