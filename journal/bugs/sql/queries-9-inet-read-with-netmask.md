# An `inet` value was read with a netmask

Found by an independent model tester of query results. `10.0.0.1/32` equalled no host address, and was rejected as an upsert
key.

**Cause.** The source cast it to text, which differs from the type's output.

**Fix.** It is read in its output form.

**Test.** `PostgresReadTest.readsAHostAddressWithoutANetmask`.
