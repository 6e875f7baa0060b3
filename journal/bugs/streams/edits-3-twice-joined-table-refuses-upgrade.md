# A table that was joined twice refused the upgrade

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** An unchanged script of 272d3c3b was told to declare the columns that it had declared.

**Cause.** Its two scans had filters that this version plans differently, so the kept plan found no splits for them.

**Fix.** The [unpruned splits](edits-4-kept-plan-reads-pruned-table.md) suit any scan.

**Test.** `ResumedStreamTest.keptPlanReadsSplitsThatNewFilterWouldPrune`.
