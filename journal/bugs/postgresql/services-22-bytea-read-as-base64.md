# services-22: a bytea that is declared VARCHAR is read as Base64

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** Rewriting the table replaced `hello` with `aGVsbG8=`.

**Cause.** The copy encoded by the stored type, and the reader decoded by the declared one.

**Fix.** As VARCHAR, a `bytea` has its hexadecimal text, which PostgreSQL reads back. VARBINARY is refused for other types.

**Test.** `PostgresReadTest.neverReadsAValueAsBase64`.
