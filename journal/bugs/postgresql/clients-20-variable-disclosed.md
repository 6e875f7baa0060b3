# Values of environment variables were disclosed

**Found by.** An independent model tester of clients and guards.

**Symptom.** An error quoted a password after a wrong separator in a JDBC URL. A variable in a sink's path was in the master log.

**Cause.** The driver took the password as a part of the user or database name. The log identifies tables by their resolved locations.

**Fix.** Such a URL is refused without being quoted. A resolved location is also in file lists, checkpoints, pins, dead letters and errors, so
it cannot be kept secret. The planner refuses a variable there before it accesses any table, unless `job.location-variables` lists it.
That is an upgrade step for scripts with such variables. Credentials, running jobs, resumes of unchanged scripts and temporary clusters need no change.
The first fix exempted a variable with a whole JDBC URL, whose host and database were then stored; it must now be listed too.

Kafka's client quoted an invalid property value or a missing key store's path. Such errors now omit the values of variables, and their causes (`KafkaProtocolTest`).

A PostgreSQL username had the same leak. The log now has the role's OID, and login errors omit a username that comes from a variable.

**Test.** `EnvironmentVariableTest`, `LocationVariablesTest`, `PostgresUrlTest` and the `omitsUsername` tests of `PostgresTableTest`.
