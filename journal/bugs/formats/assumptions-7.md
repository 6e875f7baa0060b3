# A Protobuf record of another message was read as the declared one

**Found by** an independent model tester of assumptions about other systems.

**Symptom.** A `Refund` in a topic of `Charge` messages was billed as a charge.

**Cause.** The decoder discarded the message indexes of Confluent's header.

**Fix.** A record whose indexes name another message is malformed. A message of another file can have the same indexes, so with `protobuf.url` the decoder asks the registry for the
file of each schema id, and compares the full name of the top-level message. Without a registry, it checks the wire type of each top-level field that the declared message has, also if the job does not read it.

**What cannot be fixed.** Without a registry, a `Refund` with the schema id 2 has the same bytes as a `Charge` of the file's second version. Failing at a second id would stop every job at a schema change, and would miss the ids that another task or an earlier run has read.
Requiring a registry or a list of ids would refuse every such table of e39a200f. Unknown field numbers prove nothing, because a new version has them too.

**Test.** `ProtobufFormatTest.refusesRecordWhoseHeaderNamesAnotherMessage`, `refusesRecordOfUnknownSchemaWhoseUnreadFieldHasAnotherWireType` and `KafkaFormatsTest.readsOnlyProtobufRecordsWhoseSchemaNamesTheDeclaredMessage`.
`system-tests/known-issues/kafka/protobuf_message_of_other_file_is_read.py` is the expected failure without a registry.
