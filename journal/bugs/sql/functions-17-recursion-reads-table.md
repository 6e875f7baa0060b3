# functions-17: A recursive item with its own WITH read a table of the same name

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** The recursion gave 2 of 12 rows.
- **Cause:** Only an item whose top node was a UNION could see itself.
- **Fix:** The union may follow a WITH. In every other position, the item hides the table, and a reference is refused.
- **Test:** `QueryStructureTest` and `RefusalTest`.
