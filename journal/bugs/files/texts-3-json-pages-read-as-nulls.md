# JSON pages with a list of names were read as NULLs

**Found by** an independent model tester of file formats and sources.

**Symptom.** `{"page":1,"columns":[...],"data":[{"row":[...]}]}` gave rows of NULLs.

**Cause.** The fix of readers-3 counted a list of names only beside an array directly inside an array.

**Fix.** Any second array in the record suffices.

**Test.** `TextVariantsTest.refusesEnvelope`.
