# A partition time without a zone was read as UTC

**Found by** a model's review of the project's record.

**Symptom.** If its writer's session had another zone, the values and the selected partitions were wrong. A batch scan warned, and a stream or an overwrite did not.

**Cause.** Neither the log nor the file records that zone.

**Fix.** A job that depends on such a value fails, unless the table option `partition.on-missing-time-zone` is `utc`. The tables that delta-rs partitions by an instant now need that option. Release f316c2a wrote UTC without a zone, so its files only get the warning. Their directories have the text of the log, whereas a copy by a later release is in a directory with a zone, and needs the option.
An upsert writes the remaining rows of such a file separately with the original text, and a stream job does not compact it. A copy of a file of f316c2a gets its zone.

**Failed attempt.** A `txn` marker recorded the removal of another engine's file. It missed the copies of e39a200f, and upserts and compactions still wrote the value back as UTC.

**Still open.** The upserts and compactions of earlier releases left files that equal those of correct rows. `system-tests/known-issues/upgrades/former_upsert_hides_missing_time_zone.py` shows it.

**Test.** `DeltaPartitionTimeTest`, `DeltaFeatureTest.usesPartitionTimeWithoutZoneOnlyWithOption`, `needsOptionForPartitionTimeWithoutZoneAfterRewrite` and `DeltaStreamModelTest.failsAtPartitionTimeWithoutZone`.
