# digests-1: a keyed load is refused although its files have arrived

**Found by** an independent model tester of recent fixes.

**Symptom.** A view routed rows to two tables by a partition column or a constant. The load was refused whenever one table got no file. Release e39a200f runs it.

**Cause.** Since the fix of inputs-1, `FileSelection` requires a file for each use of a view.

**Fix.** Open.

**Test.** `system-tests/known-issues/files/keyed_load_refused_for_unused_branch.py`.
