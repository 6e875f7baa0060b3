# A PostgreSQL column whose name starts with a space could not be read

Found by an independent model tester of the Kafka and PostgreSQL connectors. The job failed with an error about a CSV header.

**Cause.** Tasks read a CSV copy of the table, and that reader strips white space and a byte order mark from names.

**Fix.** Such a column has a generated name in the copy.

**Test.** `PostgresReadTest.readsColumnsWhoseNamesACsvHeaderWouldChange`.
