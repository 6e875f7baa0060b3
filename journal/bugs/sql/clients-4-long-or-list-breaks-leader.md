# A long OR list disabled intervals on the leader

**Found by.** An independent model tester of clients and guards.

**Symptom.** After 9,500 terms, no submission with `INTERVAL` got a response until a restart.

**Cause.** The left-deep tree overflowed the stack. Calcite's handler then overflowed in the static initializer of `SqlPrettyWriter`, which
stays unusable. The REST server did not answer a `LinkageError`.

**Fix.** The parser balances `AND` and `OR`. The syntax tree and nested `CASE` and brackets have depth limits, and a planner has a stack of
128 MiB, with which 19,000 additions run. Every `Error` gets a response. Other recursion, such as through thousands of views, is still ended
only by a stack overflow.

**Test.** `ExpressionLimitsTest.plansLongListOfTermsOnAnOrdinaryStack` and `refusesDeepNestingBeforeTheStackOverflows`.
