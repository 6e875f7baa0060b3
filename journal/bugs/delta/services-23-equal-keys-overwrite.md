# Two `inet` or `jsonb` keys overwrote each other

Found by an independent model tester of the Kafka and PostgreSQL connectors. The keys `1.0` and `1.00` left one total.

**Cause.** The key check accepted several spellings of one value.

**Fix.** Only one is accepted: a host address without its netmask, and JSON fractions without trailing zeros. Jobs that use the
other spellings now get rejected rows. A negative value for an `oid` column, which wrapped around, is rejected too.

**Test.** `PostgresCommitTest.acceptsOneSpellingOfAKey`.
