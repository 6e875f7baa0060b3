# A kept plan wrote to the old path of a moved sink

**Found by.** An independent model tester of the operator's procedures, before the release of moved sinks.

**Symptom.** The tasks wrote to the old directory, and the moved Delta table committed files that it did not have.

**Cause.** A kept plan had its old table options, although a relative path in an unchanged script depends on the client's directory.

**Fix.** It takes the options of all sources, scans and sinks from the new plan. Such a job also could not take an option that an error asks for, such as `scan.on-data-loss`, because that edit
lost it the plan. Those options no longer count as an edit.

**Test.** `ResumedStreamTest.keptPlanGetsCurrentPaths` and `RequestDigestsTest.scriptWithAddedRecoveryOptionIsUnchanged`.
