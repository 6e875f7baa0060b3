# A job that f316c2a stopped resumed with swapped aggregates

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** A total was 70005 instead of 105.

**Cause.** That release discarded the plan, so stores were matched by position. It had ordered the calls in a `CASE`, the calls in a window,
and successive windows differently.

**Fix.** `ChangedOrderRules` refuses a match by position for those constructs. A script that computes the calls in the earlier order gets
the stored operator ids and resumes. Restoring the order in the binder would have changed the plans of 272d3c3b instead.

**Test.** `ResumedStreamTest.refusesMatchByPositionIfFirstReleaseMayHaveStoredOtherColumns`.
