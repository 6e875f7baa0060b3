# centuries-1: a resumed job mixes two centuries of `yy`

**Found by** an independent model tester of the fix of manuals-2.

**Symptom.** A job of e39a200f groups by `year(parse_datetime(label, 'yy'))` and subtracts `year(parse_datetime('55', 'yy'))`. After the upgrade and an edit, the difference for the label `55` is 100 instead of 0. No change has to be accepted. An unchanged script has the same result once `replanned-expressions` is accepted. Before that fix, the edit was refused, and the unchanged script kept its earlier plan.

**Cause.** That fix rewrote the calls after the planner had folded the constants with the new century. A resume may change filters and output columns, so the comparison of the state did not refuse such a constant.

**Fix.** The fix of manuals-2 was undone before any release.

**Test.** `PlannedResumeTest.refusesEditIfStateDependsOnFormerCentury`.
