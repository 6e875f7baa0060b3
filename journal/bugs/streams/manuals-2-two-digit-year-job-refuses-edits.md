# manuals-2: a job with two-digit years refuses every edit after the upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job of e39a200f grouped by a value of `parse_datetime(label, 'yy')`. After the upgrade, its unchanged script resumed with exact totals, but even an added `pipeline.name` was refused as a change of the aggregation.

**Cause.** The call now has a further argument, the earliest year, so its state description differs. Only an unchanged script can keep the earlier plan, and no `PlanningRules` omit that argument.

**Fix.** Open.

**Test.** `system-tests/known-issues/upgrades/two_digit_year_job_refuses_edits.py`.
