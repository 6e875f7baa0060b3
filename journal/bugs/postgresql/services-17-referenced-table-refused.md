# The documented way to replace a referenced table was refused

Found by an independent model tester of the Kafka and PostgreSQL connectors. The submission failed with a foreign key violation.

**Cause.** Its verification deleted all rows without having the new ones.

**Fix.** At submission, only the catalog, the privileges and the marker are checked.

**Test.** `PostgresCommitTest.verifiesAndPublishesAGroupInOneTransaction`.
