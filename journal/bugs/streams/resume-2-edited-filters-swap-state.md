# Two edited filters exchanged state

**Found by.** An independent model tester of the stream state fixes, before their release.

**Symptom.** After the thresholds 100 and 500 became 500 and 1000, two sinks had each other's totals.

**Cause.** The equal filters were paired, and then the remaining operators.

**Fix.** Equal operators must keep their order, unless some are removed. Reordering them is refused.

**Test.** `ResumedStreamTest.refusesFilterThatAnotherOperatorHad`.
