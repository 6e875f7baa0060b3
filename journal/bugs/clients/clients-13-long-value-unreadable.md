# A value above 20,000,000 characters was unreadable

**Found by.** An independent model tester of clients and guards.

**Symptom.** The client downloaded the page for 20 s, and then reported that no master was reachable.

**Cause.** Jackson's default limit on strings applied to result values.

**Fix.** The API has no such limit. Masters limit request bodies separately.

**Test.** `ClientFailureTest.readsValueAboveTheDefaultLimitOfTheJsonParser`.
