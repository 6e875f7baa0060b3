# recheck-3: `ALTER TABLE ... SET SCHEMA` loses the stream owner

Found by an independent model tester of the fixes to stream state and commits. `--resume` was refused for the new name,
and a new job appended each event again.

**Cause.** The marker of a renamed table was searched only in its new schema. It was also lost if another job used the old name,
if a partition of the renamed table was written, or if the database was restored before the next commit.

**Fix.** `RenameResolver` searches the marker tables of all schemas that the role may read, by OID, and sets a marker aside when
another table takes its name. After a restore, OIDs mean nothing, so a marker whose name no table has goes to a table that holds
its row sample. A `regclass` column would follow a dump exactly, but makes a dump that omits the table unrestorable (restore-11).
The search costs a first commit or a replacement a few queries per schema that has markers.
A role that may read the marker but not move it gets `ACCESS_DENIED`.

**Limit.** Nothing links a table to its marker if the role may not read the old schema, or if a table without a sample is both renamed and restored. It then
looks like any table with rows, which a new job may write. The old job's resume is refused.

**Test.** The two `PostgresCommitTest.renamedTableKeepsItsOwner` tests, and `restoredMarkerWithoutATableRefusesANewJobUntilTheUserRulesItOut`.

**Later fix.** A new job on a table with rows is refused if the role cannot read a marker table that was restored from a dump together with that table. The catalog shows such a restore: Keelson creates the marker table and its key in a transaction of their own, whereas a restore adds the keys after all tables. Refusing whenever any marker table is unreadable was rejected, because it would affect every database that two teams share. The cost is `sink.last-applied-commit` = `0` once for such a table. `PostgresCommitTest.movedAndRestoredTableRefusesANewJobThatCannotReadItsMarker` shows it.
