# erasure-1: an upsert stores an omitted partition time without a zone as UTC

**Found by** an independent model tester of recent Delta fixes.

**Symptom.** Spark had written the partition value in the zone Asia/Tokyo. After an upsert whose column list omitted that column, Spark read the row nine hours later. The upsert needed no `partition.on-missing-time-zone`.

**Cause.** `OmittedColumns` reads the stored value as UTC, and the new row is written with that zone. `DeltaSink` checks only the key columns of an upsert.

**Fix.** Open.

**Test.** `system-tests/known-issues/delta/upsert_moves_partition_time.py`.
