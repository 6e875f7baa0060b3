# Erased values stayed in the log after VACUUM

**Found by** a model's review of the project's record.

**Symptom.** After `DELETE` and `VACUUM RETAIN 0 HOURS`, the statistics of an old commit file still had the deleted value.

**Cause.** `VACUUM` wrote a checkpoint, but deleted no log file, not even an expired one.

**Fix.** Partial. `VACUUM` deletes the expired log before its checkpoint. With `log.retention` = `0 s` that is all of it, unless a job needs it.
`RETAIN 0 HOURS` also erases dropped columns and fields: tasks compare each footer with the schema, and rewrite the file if it has a further field. A commit that would keep such a file of a skipped group fails.

**Rejected.** Deleting the log at every `RETAIN 0 HOURS` silently loses the commit of a slower outside writer, which creates a deleted version again, and it ends the table's history unasked. Rewriting old commit files without their statistics changes files that every reader and checksum treats as immutable.

**Still open.** Without that option, the values stay until the log's retention ends. The commit of the `VACUUM` itself names the partitions that it rewrites. An uncommitted file stays for 7 days, because another engine may be about to commit it.

**Test.** `TableStatementTest.vacuumErasesStatisticsOfDeletedRowWithTheExpiredLog`, `vacuumErasesDroppedColumn`, `vacuumErasesDroppedColumnBesideCorrection` and `DeltaFeatureTest.vacuumErasesFieldThatAnotherEngineHasDropped`. The script `delta/erased_value_survives_vacuum.py` shows the default.
