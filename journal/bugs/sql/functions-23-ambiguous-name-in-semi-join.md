# functions-23: An ambiguous column in a semi or anti join was accepted

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `invoices ANTI JOIN payments ON id = invoice_id` returned every invoice. `t.number` reached an outer `t`
  although the subquery had its own.
- **Cause:** The condition was bound as a subquery, whose columns hide the left ones. A qualified lookup continued outward
  after it had found the table.
- **Fix:** A name that both inputs have is ambiguous in the condition, and a table hides an outer one of its name.
- **Test:** `RefusalTest`.
