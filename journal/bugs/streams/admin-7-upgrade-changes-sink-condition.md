# An unchanged script resumed with another HAVING

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** After the upgrade from 272d3c3b, a sink row behind `HAVING SUM(weight) / 100. < 0.5` stayed at an old total.

**Cause.** Fixes changed the condition's result. An unchanged script kept its plan only if its stateful operators differed, so the row's deletion failed the new condition.

**Fix.** It also keeps the plan if a [condition on updated rows](state-4-inexact-condition-check.md) differs.

**Test.** `ResumedStreamTest.unchangedScriptKeepsPlanWithOtherCondition`.
