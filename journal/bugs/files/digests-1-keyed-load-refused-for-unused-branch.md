# digests-1: a keyed load is refused although its files have arrived

**Found by** an independent model tester of recent fixes.

**Symptom.** A view routed rows to two tables by a partition column or a constant. The load was refused whenever one table got no file. Release e39a200f runs it.

**Cause.** Since the fix of inputs-1, `FileSelection` requires a file for each use of a view.

**Fix.** A use that constants switch off needs no file. Neither does one that can select only NULL partitions, if another use of the table has a file.

**Open.** A branch that selects other values stays refused. `day < X` for late rows looks like a day whose upload is missing, and the `ELSE` of a `CASE` can be either. If a file for any use sufficed, old files in one branch would let the load take its key without the new day.

**Test.** `FileLoadTest.runsKeyedLoadWhoseConstantColumnSwitchesOffAUseOfItsView` and `runsKeyedLoadWithoutAFileForItsBranchOfNullPartitions`. The remainder: `refusesKeyedLoadWithoutAFileForABranchThatNamesPartitions`.
