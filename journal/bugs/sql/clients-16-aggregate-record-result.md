# A Java aggregate could not return a record

**Found by.** An independent model tester of clients and guards.

**Symptom.** The function was accepted, and every job failed with "cannot be converted to ROW".

**Cause.** Only scalar and table functions converted records.

**Fix.** `UserAggregator` uses the same conversion.

**Test.** `UserFunctionTest.convertsRecordResultOfAggregate`.
