# A resume exchanged the state of two operators

**Found by.** An independent model tester of stream state.

**Symptom.** After `charges JOIN refunds` became `refunds JOIN charges`, the totals were 35 and 1001 instead of 1005 and 31.

**Cause.** Operator ids omit input filters, and equal ids were numbered in planning order.

**Fix.** `StateDescriber` derives from a physical plan what each operator stores, and separately the filters of its inputs.
`OperatorMatcher` uses the filters to distinguish equal operators and equal inputs, and refuses what stays ambiguous. Exchanged join inputs
are refused, not migrated. Several distinguishing filters now need one resume each.

**Test.** `ResumedStreamTest.refusesExchangedJoinInputsThatDifferOnlyInFilters` and `remainingOperatorKeepsItsOwnState`.
