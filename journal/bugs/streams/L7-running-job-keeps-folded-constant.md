# L7: a running job keeps the earlier meaning of a folded constant or a view

**Found by** a model's review of the project's record.

**Symptom.** After an upgrade, a running job still has the constant that its release has folded from a call whose result has since changed. Its first resume names the change.

**Cause.** The masters store the plan and a digest of the script, but not the script. The plans of `z = DAYNAME(DATE '2021-01-04')` and of the literal that it was folded to are equal, and a redefined view leaves no trace either.

**Fix.** Partial. `FoldedConstants` stops a job of e39a200f in Trino's dialect at a literal that can be the direct result of a changed call: a floating-point number with more digits than every conversion preserves, or a timestamp in the years that `yy` no longer gives. A job that has such a value as a literal, or from `pi()`, needs the acceptance too. A result that was folded further, as by `year`, stays undetected, as do word boundaries, stored views of that dialect in other scripts, and the jobs of earlier releases.

No complete fix is selective: a changed and an unchanged job have the same stored data. Changed functions give texts, numbers and times, so the type of a literal excludes nothing. A check can only use the release and the dialect: it would stop every running job of 6661d097 and earlier, and every job of e39a200f in Trino's dialect, and would still miss a stored view of that dialect. It was rejected, because such a job computes exactly what it did before, and only its resume could mix two meanings of that constant.

**Test.** `MeaningChangesTest.findsChangeInConstantThatPreviousReleaseMayHaveFolded`. For the remainder, `MeaningChangesTest.cannotDistinguishFoldedCallFromLiteral` asserts the equal plans.
