# The check of edited conditions was inexact

**Found by.** An independent model tester of the stream fixes, as state-4 and state-6. The model that fixed it found the further cases.

**Symptom.** An edit inside a bounded subquery, or a new `HAVING` on a group key, was accepted and left a stale sink row. Removing such a `HAVING` gave totals without the group's earlier events, and
adding one before final rows appended incomplete windows. Reading another aggregate of a joined table was refused.

**Cause.** The optimizer moves a condition on the keys to the operator's input, where it looked like an editable filter. `StateDescriber` derived every column of a batch operator from the whole node,
and kept the conjuncts of all joins in one set, so a filter could also move from one subquery to another.

**Fix.** The plan records the conditions that the optimizer has moved through an aggregation, a window or a top-N, and a resume refuses any edit of them. Not moving them was rejected by reasoning: the plans of running
jobs have them below, and an excluded group's values could fail the job. An earlier release's plan has no such record, so each of its filters that reads only the keys may have been a `HAVING`. Removing or changing one
needs `stream.resume.allow-stale-rows` at the first resume.

A join is one condition, which may lose conjuncts only where that cannot remove rows: not in an anti join, and not below a limit, a window or an aggregate that the condition reads.
An unchanged script keeps its plan if this version plans a condition differently. An edited one needs the option then, because `ROUND` and decimal division have other results than in f316c2a.

**Test.** `ResumedStreamTest.refusesEditedConditionOnKeys`, `distinguishesWhereFromHavingOnKeys`, `comparesConditionsOnBoundedTables` and `unchangedScriptKeepsPlanWithOtherCondition`.
`SinkConditionTest` checks generated edits against batch results. It refuted a first version that kept those inputs in a set, without their positions.
