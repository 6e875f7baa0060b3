# releases-1: a batch job has two meanings of a function before the activation

**Found by** an independent model tester of upgrades.

**Symptom.** A comparison of `parse_datetime` with `yy`, or of a decimal cast to `double`, for a column and an equal constant was false. It is true on e39a200f and after the activation.

**Cause.** `PreviousKernels` and `MixedReleases.selectBatchRelease` select the former kernels after the planner has folded constants with the current ones.

**Fix.** Before protocol version 7, a new job is planned with `PlanningRules.PREVIOUS_KERNELS`, whose changed calls name e39a200f, so every later evaluation in the planner uses its kernels too. A script that turns out to be a stream job is planned again with the current ones.

**Test.** `MeaningChangesTest.batchJobFoldsConstantsWithPreviousKernelsUntilActivation` and `streamJobHasCurrentKernelsBeforeActivation`.
