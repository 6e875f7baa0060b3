# releases-5: the held changes of a `SUM` are restored twice

**Found by** an independent model tester of upgrades.

**Symptom.** A job was resumed inside a Delta version on which a sum overflowed. After the next such version, it had counted 114,002 of 80,002 rows, without an error. Other runs failed with a false overflow, or restarted at a missing state file.

**Cause.** The fix of L22 opened the `held-changes` store again after `OperatorState.removeStore`, and `restoreStore` then read the files of the restored checkpoint again. No release has that code.

**Fix.** `removeStore` also drops the store's parts of the restored checkpoint, so a store that is opened again is empty. `HeldChanges` is its only caller, and `clearStore` never reads the checkpoint.

**Test.** `HeldChangesModelTest` compares four aggregations with a model under random partial barriers, overflows and restores at other parallelisms. All four fail without the fix.
