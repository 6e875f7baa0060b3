# JSON rows with the declared columns were refused as an envelope

**Found by** an independent model tester of file readers.

**Symptom.** A table was refused if its columns first appeared after 1 MiB or in an unsampled file, and other values nested their names.

**Cause.** The check took the first MiB of 32 files for proof.

**Fix.** A larger sample only moved the limit, so the check at planning is removed. The task that reads a file checks all of it (formats-6). Strings in an
array count as names only beside an array of arrays, as pandas writes them, or in a record without scalar fields.

**Test.** `TextVariantsTest.readsJsonColumnAfterFirstMebibyteOfNestedNames`, `readsJsonColumnOfFileOutsideFirstSample` and `readsEventsThatListColumnName`.
