# erasure-1: an upsert stores an omitted partition time without a zone as UTC

**Found by** an independent model tester of recent Delta fixes.

**Symptom.** Spark had written the partition value in the zone Asia/Tokyo. After an upsert whose column list omitted that column, Spark read the row nine hours later. The upsert needed no `partition.on-missing-time-zone`.

**Cause.** `OmittedColumns` reads the stored value as UTC, and the new row is written with that zone. `DeltaSink` checked only the key columns of an upsert.

**Fix.** Without the option, `DeltaMerger` fails a commit that replaces a row whose omitted partition time has no zone. A check at the planning would miss a file that is added later, and would refuse an upsert of new keys. For the first reason, each commit also repeats the check of the key columns. A resume with the option publishes the failed commit.

**Test.** `DeltaPartitionTimeTest.upsertNeedsOptionToKeepOmittedTime` and `upsertNeedsOptionForKeyThatLosesZoneAfterPlanning`.
