# An unchanged HAVING refused other edits

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** An edited input filter of a 272d3c3b job, and a cast to a former type, were refused as changed conditions.

**Cause.** The HAVING was sought among the old plan's input filters, although it lay between two operators. The comparison of conditions ignored former types.

**Fix.** An earlier release's key filters are compared only with the new plan's key filters. Conditions use the same description as the state.

**Test.** `ResumedStreamTest.earlierPlanAcceptsInputFilterBelowUnchangedHaving` and `retypedColumnContinuesStateOnceCastToFormerType`.
