# queries-14: A guarded subquery lost its time bound in a stream job

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** A time-correlated subquery within CASE needed a sink with a primary key.
- **Cause:** The guard masked every parameter with a CASE, for which no time bound is derived.
- **Fix:** Only values that can fail are masked. The restricted domain already excludes the other rows.
- **Test:** `QueryStructureTest`.
