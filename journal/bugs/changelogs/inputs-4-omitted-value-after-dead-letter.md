# inputs-4: an update got an outdated large value after a dead letter

**Found by** an independent model tester of clients and connectors.

**Symptom.** A Debezium update changed a large value and set a timestamp to `infinity`, so it became a dead letter. The next update corrected the timestamp and omitted the large value. The view then had its new columns with the value from before the dead letter.

**Cause.** `RowAssembler` dropped a malformed record without a trace in its key's state, so `ChangelogOperator` completed the next change from an older row.

**Fix.** `RejectedChanges` keeps the record keys of dead letters in the partition's position, with the columns that those changes left unchanged. A later change that omits another column becomes a dead letter too.
The key's state was not used: that needs a new kind of row, which a worker of e39a200f would apply as an upsert.

**What remains.** A position holds 256 keys, and a key that moves to another partition is not followed. Treating every key as affected beyond that limit would reject valid updates for good.

**Test.** `KafkaFormatsTest.rejectsOmittedValueThatRejectedChangeMayHaveSet`.
