# A dropped table's markers made a dump unrestorable

Found by an independent model tester of backups and restores. `pg_restore` could not create the marker table's key, and all jobs
of the schema were refused.

**Cause.** A dump writes the `regclass` of a dropped table as a number, which the new server gives to another table.

**Fix.** Markers are keyed by name, and a separate row detects a recreated table by its OID. The marker table keeps its
definition, so no role needs new privileges. A table's old rows are converted at its next commit, after which earlier releases do
not see them. Sweeps delete those of dropped tables.

**Test.** `PostgresCommitTest.leavesNoOidOfADroppedTableForADump` and
`PostgresSinkTest.continuesFromEpochAndMarkerWithoutAttempt`.

**Second cause.** A later run of the finder's script failed once. The sweep of the stopped job had created the marker table and its epoch row while `pg_restore` ran, so the restore
skipped all markers. A sweep now does nothing until that table has its primary key (`PostgresCommitTest.sweepLeavesADatabaseThatIsBeingRestoredAlone`).
