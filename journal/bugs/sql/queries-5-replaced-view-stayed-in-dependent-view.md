# queries-5: A view kept the earlier definition of a replaced view

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** After `CREATE OR REPLACE VIEW rates`, a view over `rates` gave the old rows.
- **Cause:** A view holds the compiled nodes of its inputs.
- **Fix:** The dependent views are compiled again, also when a function is replaced. A view is refused only if it is no longer valid, or if the new definition reads it.
  The first fix refused every dependent view, even after an identical definition.
- **Test:** `QueryStructureTest`.

The same holds for a table that a view replaces, which a second model tester found.
