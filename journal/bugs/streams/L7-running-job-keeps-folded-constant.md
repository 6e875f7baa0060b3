# L7: a running job keeps the earlier meaning of a folded constant or a view

**Found by** a model's review of the project's record.

**Symptom.** After an upgrade, a running job still has the constant that its release has folded from a call whose result has since changed. Its first resume names the change.

**Cause.** The masters store the plan and a digest of the script, but not the script. The plans of `z = DAYNAME(DATE '2021-01-04')` and of the literal that it was folded to are equal, and a redefined view leaves no trace either.

**Fix.** None is selective: a changed and an unchanged job have the same stored data. Changed functions give texts, numbers and times, so the type of a literal excludes nothing. A check can only use the release and the dialect: it would stop every running job of 6661d097 and earlier, and every job of e39a200f in Trino's dialect, and would still miss a stored view of that dialect. It was rejected, because such a job computes exactly what it did before, and only its resume could mix two meanings of that constant.

**Test.** `MeaningChangesTest.cannotDistinguishFoldedCallFromLiteral` asserts the equal plans.
