# A kept plan read a table that another filter had pruned

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** After a resume, a job of f316c2a that selected its rate by `CURRENT_TIMESTAMP` joined no event.

**Cause.** The kept plan took the new plan's splits, although the new timestamp had pruned the file with its rate.

**Fix.** It takes splits only from a scan with an equal filter. Otherwise the leader plans the script again and prunes that table only by the conjuncts that both plans have.

**Test.** `ResumedStreamTest.keptPlanReadsSplitsThatNewFilterWouldPrune`.
