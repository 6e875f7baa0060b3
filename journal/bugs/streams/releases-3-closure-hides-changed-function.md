# releases-3: a changed function in `TRY` or a lambda escapes the checks of an upgrade

**Found by** an independent model tester of upgrades.

**Symptom.** A stream job continued without an acceptance, or ran on workers of both releases, and counted one key under two values.

**Cause.** The body of a closure is a serialized expression in a literal, which `PlanRewriter`, `PreviousKernels`, `CallVersions` and `StateDependence` do not decode.

**Fix.** They enter the body through `ClosureEvaluator.mapBody` or `findBody`. `ExpressionNormalizer` only restores the decimal cast there, because any other rewrite would change the state descriptions that e39a200f has stored.

**Test.** `MeaningChangesTest.findsAndSuppressesChangeInClosure` and `stateDescriptionIgnoresOnlyTheDecimalKernelInClosure`, and `StageRuntimeTest`.
