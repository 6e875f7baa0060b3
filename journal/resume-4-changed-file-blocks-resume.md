# A changed file blocked every resume

**Found by.** An independent model tester of the stream state fixes, before their release.

**Symptom.** `totals JOIN depots` could not resume after a depot was added to a JSON file.

**Cause.** Every inner join before a keyed sink retained its table, but plain files are not copied.

**Fix.** A table that decides neither stored state nor the key may be reloaded with `true`, and plain files in that role are always read
again. A sink row that no longer matches then keeps its last value. Copying the files was not built, so a changed file that state or a key
depends on must still be restored.

**Test.** `ResumedStreamTest.keyedSinkRetainsTableThatDecidesItsRows`.
