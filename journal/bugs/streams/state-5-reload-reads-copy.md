# A reload read the checkpoint's copy

**Found by.** An independent model tester of the stream fixes, before their release.

**Symptom.** A corrupt copy failed every resume.

**Cause.** `unchanged` kept the copy if the table had the same splits.

**Fix.** It always reads the table.

**Test.** `ResumedStreamTest.verifiedReloadIgnoresCopy`.
