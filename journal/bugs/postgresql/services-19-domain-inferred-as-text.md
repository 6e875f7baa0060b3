# services-19: a numeric domain is inferred as VARCHAR

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** MIN of 9, 25 and 100 was 100.

**Cause.** The catalog query did not resolve base types, and a `numeric` without a precision had no type but VARCHAR.

**Fix.** A domain has its base type. Such a `numeric` is DECIMAL(38, 20), and a value that does not fit fails the read. A script that relied on the text has to declare the column.

**Test.** `PostgresReadTest.infersNumericTypesForDomainsAndUnconstrainedNumerics`.
