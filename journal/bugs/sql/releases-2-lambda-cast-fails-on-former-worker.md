# releases-2: a decimal cast in `TRY` or a lambda fails on a worker of e39a200f

**Found by** an independent model tester of upgrades.

**Symptom.** Under an upgraded leader, the batch job failed because `ieee_math` is not supported for a decimal.

**Cause.** `PlanRewriter` does not decode the serialized body of a closure, so `MixedReleases.restoreDecimalCast` misses the call.

**Fix.** That of releases-3.

**Test.** `MeaningChangesTest.batchJobHasNoNewKernelInClosureBeforeActivation`.
