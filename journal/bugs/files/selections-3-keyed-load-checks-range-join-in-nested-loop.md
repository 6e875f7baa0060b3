# selections-3: the check of a keyed load's range join was a nested loop of all partitions and all rows

**Found by** an independent model tester of recent fixes.

**Symptom.** A range join of 2,000 partitions with 3 million rows took 18.9 s with a load key, and 0.3 s without.

**Cause.** The check compared each partition with each distinct key, without the conditions on data columns that shrink the job's own join.

**Fix.** That of selections-1: a range join has no check, and the load takes 0.3 s.

**Test.** `FileLoadTest.runsKeyedLoadWhoseJoinOfRowsHasNoMatch` shows that these joins have no check.
