# A changed variable in a Delta sink's path corrupted the table

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** After a restart with a pending commit and a new value of `${env:NAME}`, the table's log named files that did not exist.

**Cause.** The commit [cut the new path's length](../streams/admin-8-aliased-sink-commits-wrong-paths.md) from the staged files' names.

**Fix.** Unless [both paths name one directory](gaps-3-two-path-spellings-block-resume.md), the commit fails, and the job stays resumable with the former path.

**Test.** `FileActionTest`.
