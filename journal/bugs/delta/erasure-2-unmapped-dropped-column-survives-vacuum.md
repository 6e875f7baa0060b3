# erasure-2: VACUUM keeps a column that was dropped without column mapping

**Found by** an independent model tester of recent Delta fixes.

**Symptom.** delta-rs overwrote one partition and the schema, which dropped a column. `VACUUM RETAIN 0 HOURS` succeeded without a warning, and the other partitions' files kept the column, against P15.

**Cause.** `DroppedFields.needsErasure` assumed that a drop requires column mapping.

**Fix.** `VACUUM RETAIN 0 HOURS` reads the footers of every table. It skips a file that no longer exists, because a concurrent `VACUUM` can have deleted it.

**Cost.** One footer read per file. A worker of e39a200f does not know the footer check, and rewrites each file of its tasks, which keeps P15 during a rolling upgrade.

**Test.** `TableStatementTest.vacuumErasesColumnThatWasDroppedWithoutColumnMapping` and `vacuumSkipsFooterOfDeletedFile`.
