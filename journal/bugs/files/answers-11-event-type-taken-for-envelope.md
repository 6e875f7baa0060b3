# A JSON file of another event type was refused as an envelope

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** Records such as `{"type":"heartbeat","host":{"id":"h1"}}` failed a table with the column `id`.

**Cause.** The fix of formats-6 took one nested name for proof.

**Fix.** In a record with scalar fields, a nested name counts only if its value can have the column's type and would change the query's input (formats-6).

**Test.** `TextVariantsTest.readsOtherEventTypeThatNestsColumnName`.
