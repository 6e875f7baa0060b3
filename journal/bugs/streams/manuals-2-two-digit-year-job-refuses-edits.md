# manuals-2: a job with two-digit years refuses every edit after the upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job of e39a200f grouped by a value of `parse_datetime(label, 'yy')`. After the upgrade, its unchanged script resumed with exact totals, but even an added `pipeline.name` was refused as a change of the aggregation.

**Cause.** The call now has a further argument, the earliest year, so its state description differs. Only an unchanged script can keep the earlier plan, and no `PlanningRules` omit that argument.

**Fix.** Narrowed. If the state of the resumed job depends on the century, `TwoDigitYears.keepCenturies` gives each call the earliest year that the job had for its pattern. The ordinary comparison then checks the plan that runs.
That also repairs two cases of this release's own jobs: an edit in a later calendar year, and any edit of a call inside `TRY`, whose body has the submission time unfolded.
Omitting the year from the state description instead would silently shift a key's century each year.
An edit stays refused if a folded constant has another century, or if the call filters a bounded table, whose splits the planner may have pruned with the new century.

**Test.** `PlannedResumeTest.editKeepsCenturyOnWhichStateDepends`. The remainder: `refusesEditIfChangedCenturyAlsoFiltersBoundedTable`.
