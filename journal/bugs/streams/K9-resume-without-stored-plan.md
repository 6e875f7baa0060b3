# A job that f316c2a stopped failed with corrupt state

**Found by.** A comparison of both releases' plans. It was a documented limit.

**Symptom.** With `COUNT(*)` beside a `COUNT` of a function of a value that is never NULL, the resumed job failed with `CORRUPT_DATA`.

**Cause.** f316c2a stored one count for both calls, and discarded the plan that shows it.

**Fix.** `MergedCounts` finds such calls, and the resume is refused until the script has `COUNT(*)` for both. Such a job also still needs a
`CAST` where a state type changed: state files have no types, so only that release's planner could derive them. An unchanged script keeps
its `CURRENT_TIMESTAMP` and its ignored source key, with a warning, because its state was computed that way.

**Test.** `ResumedStreamTest.refusesMatchByPositionIfFirstReleaseMayHaveStoredOtherColumns`.
