# A job that f316c2a stopped resumed with swapped aggregates

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** A total was 70005 instead of 105.

**Cause.** That release discarded the plan, so stores were matched by position. It had collected the aggregate calls of a `CASE` and of a
window call in another order, and stored no argument column for `COUNT(*) OVER`.

**Fix.** The successors of such a job are planned with `SqlVersions.FIRST_RELEASE`, for which the binder gives the calls their earlier order
and arguments. A first attempt refused these constructs, but no edit of the script could remove the extra column, so the job had no way to
continue.

**Test.** `ResumedStreamTest.successorOfFirstReleaseJobHasItsCallOrderAndArguments`.
