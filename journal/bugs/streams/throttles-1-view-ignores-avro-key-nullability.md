# throttles-1: a view kept its state after a field of an Avro key changed its encoding

**Found by** an independent model tester of clients and connectors.

**Symptom.** A `kafka` table had an Avro key without a schema and a JSON value. After its first key field had become nullable, `REFRESH` succeeded, and the view had rows of both declarations.

**Cause.** `RecordLayout.describePositions` describes the key only of a table of upserts. `key.fields` fixes the order of another key's fields, but not their encodings.

**Fix.** Open.

**Test.** `system-tests/known-issues/streams/view_ignores_avro_key_nullability.py`.
