# Two declarations of one Delta table read different versions

**Found by** an independent model tester of commits and read isolation.

**Symptom.** A balance that is 0 in every version was not 0 in 34 of 60 queries, as a stream job committed during their planning.

It has the same cause as [final-2](../kafka/final-2-declarations-end-at-different-commits.md), whose file has the fix.

**Test.** `InputVersionsTest.declarationsOfOneDeltaTableReadTheSameVersion`.
