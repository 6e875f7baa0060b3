# services-11: a declared type rounds PostgreSQL values

**Found by** an independent model tester of the Kafka and PostgreSQL connectors.

**Symptom.** A `bigint` declared DOUBLE, a `float` declared FLOAT, and domains or text with an exponent declared DECIMAL lost digits.

**Cause.** The check covered only DECIMAL and DATE, saw a domain as text, and ignored exponents.

**Fix.** It resolves domains and compares values as `numeric`. A floating-point type must print the stored number.

**Test.** `PostgresReadTest.failsIfADeclaredTypeWouldChangeAValue`.
