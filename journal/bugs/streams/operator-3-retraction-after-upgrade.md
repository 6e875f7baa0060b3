# A job retracted other values after an upgrade

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** A sum of `ROUND(weight, 0)` was 200 instead of 100 after the upgrade from f316c2a.

**Cause.** Functions changed their results under the same plan names.

**Fix.** `FirstReleaseFunctions` gives such a job the earlier `ROUND`, `TO_CHAR`, `YY`, `WIDTH_BUCKET` and regular expression classes, and a
job without a stored plan the first version of `DAYNAME` and the other renamed functions. If 272d3c3b took the last checkpoint, the job
keeps that release's results. State that both releases have changed cannot be retracted exactly.

A comparison of both releases' kernels found further changes for unusual arguments: years BC, interval quotients, fractions of a month or a day,
`POWER` of special values, `LOCATE` from position 0, long shifts, and classes in `SIMILAR TO`. `FirstReleaseKernels` restores all but the last, which
is a plan rewrite. The kernels are selected at each deployment of the job or a successor. In the stored plan they would have prevented every edit of a script that groups by `YEAR`.

The tester's 81 upgraded queries therefore differ from this version's batch results in four, which use `TO_CHAR`, `DAYNAME` and `ROUND`. No upgrade can avoid that: a sum of rounded values
does not determine the values, and the sink already has the old keys. The resume warns of it.

**Test.** `StreamPlanTest.rewrittenPlanHasResultsOfFirstRelease`, `firstReleaseKernelsAcceptArgumentsThatNowFail` and
`ResumedStreamTest.firstReleasePlanKeepsTheFunctionsOfItsLastCheckpoint`.

A [contract](../../upgrade-changes.md) has since replaced this fix and its test. `RetractionUpgradeTest` and `MeaningChangesTest` cover it.
