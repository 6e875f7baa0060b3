# digests-2: a view keeps its state when an unread Avro column becomes nullable

**Found by** an independent model tester of recent fixes.

**Symptom.** The union index of the column shifted the later columns of a topic without a schema. `REFRESH` succeeded, and the view had rows of both declarations.

**Cause.** `RecordLayout.describePositions` has the index of a column, but not the encoding of the columns before it.

**Fix.** The position is the encoding and nullability of every field up to the column. Integer types have one encoding, so widening one keeps the state.

**Test.** `ViewMaintenanceTest.refusesRefreshAfterPrecedingPositionalColumnChangesItsEncoding`.
