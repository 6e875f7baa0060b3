# rollout-5: a view keeps its state when a declaration gives its input's columns other values

**Found by** an independent model tester of the operator's tools.

**Symptom.** After its input had got `PARTITIONED BY` for a directory in its path, or another order of positional Avro columns, a `REFRESH` succeeded with totals that mixed both declarations.

**Cause.** Neither the derivation of a column nor the digest of a view's sources covers the partition columns or a column's position.

**Fix.** `Connector.describeColumnOrigin` names what selects a column's values besides the options, and a refresh compares it for the columns that both declarations have. A view of e39a200f may still lose its `PARTITIONED BY`, which had no effect on its state.
A stream job's resume accepts both edits like another table option, for later events only. Otherwise it could not follow a producer that inserts an Avro field.

**Test.** `ViewMaintenanceTest.refusesRefreshAfterPartitionClauseChangesValues`, `refusesRefreshAfterPositionalColumnMoves` and `keepsStateAfterPartitionClauseWithoutEffect`.
