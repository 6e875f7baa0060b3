# recheck-1: a changed column type disables the check for a restored upsert table

**Found by** an independent model tester of the fixes to stream state and commits. **Not fixed.** The script is in `system-tests/known-issues/recheck/`.

- Class: wrong answer, silent. Regression from 272d3c3b: no; the fix of publish-8 reopens it (read). Promises: BR5, BR6, SINK1.
- Trigger: between two commits, the table is reloaded from an older backup, and `numeric(20, 2)` becomes `numeric(24, 2)`.
- Expected: `SINK_CONFLICT`. Actual: the job continues, and a total of 1001 stays 1.
- Cause: `connectors/jdbc/publish/RowStatements.matchesSample` returns true whenever `typeDigest` differs. Hashing `trim_scale(value::numeric)` would not depend on the numeric type.
- Script: `widened_column_hides_restore.py`.
