# selections-2: a keyed load read every partition of the other side of a join on the day

**Found by** an independent model tester of recent fixes.

**Symptom.** A join of new files with a history on the id and the day read the whole history, and failed at a malformed record of an old day.

**Cause.** The check of the selected files gave the history a second consumer, so it lost its runtime filter.

**Fix.** That of selections-1: a join of rows has no check. The table of a list or a scalar subquery still gets a second consumer.

**Test.** `FileLoadTest.runsKeyedLoadWhoseJoinOfRowsHasNoMatch` shows that these joins have no check.
