# The reload check of appended rows misses DELETE, and misjudges GRANT

Found by an independent model tester of the fix of delivery-1.

**Cause.** That fix tells a reload from an `UPDATE` by a newer `pg_class` row. `DELETE` and `INSERT` leave the row unchanged, so a
missing commit goes unnoticed, as in the released versions. `GRANT` and `VACUUM FULL` renew it, so after an `UPDATE` of all rows
the job can fail with a false `SINK_CONFLICT`.

**Not fixed.** Comparing `relfilenode` would exclude only `GRANT`, and was not tried. The check stays, because the false conflict
loses nothing, whereas a missed restore loses rows silently.

**Test.** `system-tests/known-issues/history/reload_after_delete_is_accepted.py`, an expected failure for the missed reload.
