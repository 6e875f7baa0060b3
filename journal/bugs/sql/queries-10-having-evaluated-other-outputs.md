# queries-10: HAVING on a nondeterministic alias evaluated other outputs first

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** A division failed for a group that HAVING removed.
- **Cause:** One repeated output moved all nondeterministic outputs below the filter.
- **Fix:** Only the repeated outputs move.
- **Test:** `QueryStructureTest`.
