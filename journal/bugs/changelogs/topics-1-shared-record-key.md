# topics-1: a dead letter affects the other rows of its record key

**Found by** an independent tester of the fix for inputs-4.

**Symptom.** A Debezium topic's record key was `customer_id`, as with `message.key.columns`. After one malformed update, a valid update of another row of that customer became a dead letter. A complete change of another row let the first row take an outdated large value again.

**Cause.** `RejectedChanges` identifies a row by the hash of its record key, not by its primary key.

**Fix.** Unless the record key is JSON with the primary key, an entry also has a hash of the primary key in `after` or `before`. Since [throttles-3](throttles-3-changed-record-key.md), that hash alone identifies the row.

A dead letter without a readable primary key applies to all rows of its record key. A complete change exempts only its own row.

**Test.** `KafkaFormatsTest.rejectsOmittedValueOnlyOfRejectedRowIfRecordKeyIsShared` and `rejectsOmittedValuesOfRecordKeyIfRejectedChangeHasNoPrimaryKey`.
