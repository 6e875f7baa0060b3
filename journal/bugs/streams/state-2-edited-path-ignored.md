# A resume ignored a joined file's new path

**Found by.** An independent model tester of the stream fixes, before their release.

**Symptom.** The job kept the rates of the old path.

**Cause.** Retained splits were matched without the table's options.

**Fix.** The resume is refused until the table is reloaded. The check needs the previous plan.

**Test.** `ResumedStreamTest.refusesNewPathOfRetainedTable`.
