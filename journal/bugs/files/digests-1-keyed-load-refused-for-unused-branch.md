# digests-1: a keyed load is refused although its files have arrived

**Found by** an independent model tester of recent fixes.

**Symptom.** A view routed rows to two tables by a partition column or a constant. The load was refused whenever one table got no file. Release e39a200f runs it.

**Cause.** Since the fix of inputs-1, `FileSelection` requires a file for each use of a view.

**Fix.** A use that constants switch off needs no file. The branch for rejected partitions stays refused: it looks like a second day whose upload is missing, and taking the key then would lose that day silently.

**Test.** `FileLoadTest.runsKeyedLoadWhoseConstantColumnSwitchesOffAUseOfItsView`. The remainder: `system-tests/known-issues/files/keyed_load_refused_for_unused_branch.py`.
