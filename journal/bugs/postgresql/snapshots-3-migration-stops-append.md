# A second change of a rewritten column stops an appending job

**Found by** an independent model tester of the fixes to PostgreSQL commits.

**Symptom.** The false `SINK_CONFLICT` of final-4, after `ADD COLUMN` and `SET NOT NULL`, or after `SET LOGGED`.

**Cause.** No row of `pg_attribute` then has the rewrite's `xmin`.

**Fix.** None. The catalog resembles that of a restore, and a missed restore is worse than a resumable failure.

**Test.** The known issue `snapshots/migration_stops_append.py`.
