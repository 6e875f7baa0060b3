# queries-5: A view kept the earlier definition of a replaced view

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** After `CREATE OR REPLACE VIEW rates`, a view over `rates` gave the old rows.
- **Cause:** A view holds the compiled nodes of its inputs.
- **Fix:** Reading such a view is refused until it is defined again. Recompiling it was rejected, because a view may read its own earlier definition.
- **Test:** `QueryStructureTest`.

The same holds for a table that a view replaces, which a second model tester found.
