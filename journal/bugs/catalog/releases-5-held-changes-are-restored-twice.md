# releases-5: the held changes of a `SUM` are restored twice

**Found by** an independent model tester of upgrades.

**Symptom.** A job was resumed inside a Delta version on which a sum overflowed. After the next such version, it had counted 114,002 of 80,002 rows, without an error. Other runs failed with a false overflow, or restarted at a missing state file.

**Cause.** `IncrementalOperator` opens its `held-changes` store again after `OperatorState.removeStore`, and `restoreStore` then reads the files of the restored checkpoint again.

**Fix.** Open.

**Test.** `system-tests/known-issues/delta/held_changes_are_restored_twice.py`.
