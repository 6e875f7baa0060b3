# A JSON file of another event type was refused as an envelope

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** Records such as `{"type":"heartbeat","host":{"id":"h1"}}` failed a table with the column `id`.

**Cause.** The fix of formats-6 took one nested name for proof.

**Fix.** In a record with scalar fields, one field must nest most of the columns, and a single match counts only in an array.

**Test.** `TextVariantsTest.readsOtherEventTypeThatNestsColumnName`.
