# A job retracted other values after an upgrade

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** A sum of `ROUND(weight, 0)` was 200 instead of 100 after the upgrade from f316c2a.

**Cause.** Functions changed their results under the same plan names.

**Fix.** `FirstReleaseFunctions` gives such a job the earlier `ROUND`, `TO_CHAR`, `YY`, `WIDTH_BUCKET` and regular expression classes, and a
job without a stored plan the first version of `DAYNAME` and the other renamed functions. If 272d3c3b took the last checkpoint, the job
keeps that release's results. State that both releases have changed cannot be retracted exactly.

The earlier results for years BC, the rounding of an interval quotient, `POWER` of special values and classes in `SIMILAR TO` are not
restored.

**Test.** `StreamPlanTest.rewrittenPlanHasResultsOfFirstRelease` and
`ResumedStreamTest.firstReleasePlanKeepsTheFunctionsOfItsLastCheckpoint`.
