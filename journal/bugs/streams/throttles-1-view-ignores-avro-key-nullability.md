# throttles-1: a view kept its state after a field of an Avro key changed its encoding

**Found by** an independent model tester of clients and connectors.

**Symptom.** A `kafka` table had an Avro key without a schema and a JSON value. After its first key field had become nullable, `REFRESH` succeeded, and the view had rows of both declarations.

**Cause.** `RecordLayout.describePositions` describes the key only of a table of upserts. `key.fields` fixes the order of another key's fields, but not their encodings.

**Fix.** It also describes the fields of `key.fields`, in that order, for each column that can be read from the key.

**Test.** `ViewMaintenanceTest.refusesRefreshAfterPrecedingKeyFieldChangesItsEncoding`.
