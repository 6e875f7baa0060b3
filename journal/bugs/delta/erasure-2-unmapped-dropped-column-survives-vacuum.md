# erasure-2: VACUUM keeps a column that was dropped without column mapping

**Found by** an independent model tester of recent Delta fixes.

**Symptom.** delta-rs overwrote one partition and the schema, which dropped a column. `VACUUM RETAIN 0 HOURS` succeeded without a warning, and the other partitions' files kept the column, against P15.

**Cause.** `DroppedFields.needsErasure` assumes that a drop requires column mapping.

**Fix.** Open.

**Test.** `system-tests/known-issues/delta/unmapped_dropped_column_survives_vacuum.py`.
