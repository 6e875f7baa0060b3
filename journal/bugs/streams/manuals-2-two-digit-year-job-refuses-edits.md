# manuals-2: a job with two-digit years refuses every edit after the upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job of e39a200f grouped by a value of `parse_datetime(label, 'yy')`. After the upgrade, its unchanged script resumed with exact totals, but even an added `pipeline.name` was refused as a change of the aggregation.

**Cause.** The call now has a further argument, the earliest year, so its state description differs. Only an unchanged script can keep the earlier plan, and no `PlanningRules` omit that argument.

The year follows the submission, so this release's own jobs have the same refusal in a later calendar year, and at once if the call is inside `TRY`.

**Fix.** Open. One attempt gave each call of the new plan its former earliest year. It was undone, because folded constants kept the new century ([centuries-1](centuries-1-resume-mixes-centuries.md)), and a wrong answer is worse than a refusal.
A fix must give the former year to the planner before it folds constants. Omitting the year from the state description would silently shift a key's century each year.

**Test.** `PlannedResumeTest.refusesEditIfStateDependsOnFormerCentury` asserts the refusal, and `unchangedScriptKeepsCenturyOfEarlierYear` the workaround.
