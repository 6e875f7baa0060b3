# A reloaded table corrupted totals

**Found by.** It was a documented limit. An independent model tester of the billing job reproduced it.

**Symptom.** After `stream.resume.reload-tables`, a total was -1,970 instead of 10 or 30.

**Cause.** A deletion was joined with other rows than its insertion.

**Fix.** `true` is refused if a table that is joined with updated rows has other files. For files that were rewritten with the same rows,
`unchanged` reloads the table, and each task compares it with a checksum in the checkpoint. New rates now need a new job: applying them
exactly would need the joined values of every earlier row. Checkpoints of earlier releases have no checksum.

**Test.** `ResumedStreamTest.reloadsRetractedTableOnlyWithVerification` and `StreamPlanTest.verifiesRowsOfReloadedTable`.
