# rollout-5: a view keeps its state when a declaration gives its input's columns other values

**Found by** an independent model tester of the operator's tools.

**Symptom.** After its input had got `PARTITIONED BY` for a directory in its path, or another order of positional Avro columns, a `REFRESH` succeeded with totals that mixed both declarations.

**Cause.** Neither the derivation of a column nor the digest of a view's sources covers the partition columns or a column's position.

**Fix.** Open.

**Test.** `system-tests/known-issues/streams/view_keeps_rows_of_former_declaration.py`.
