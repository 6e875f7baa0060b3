# recheck-2: a `DELETE` of all rows that waits for a row lock goes unnoticed

**Found by** an independent model tester of the fixes to stream state and commits. **Not fixed.** The script is in `system-tests/known-issues/recheck/`.

- Class: lost totals, silent. Regression from 272d3c3b: no; the fix of publish-7 reopens it (read). Promises: BR6, SINK1.
- Trigger: a client locks the first row, `DELETE FROM totals` waits for it, and a commit adds a key meanwhile.
- Expected: `SINK_CONFLICT`. Actual: the job continues with only the new keys.
- Cause: `connectors/jdbc/publish/TargetTable.lockAnyRow` skips the locked row. The commit does not block the `DELETE`, so it does not yield.
- Script: `queued_delete_goes_unnoticed.py`.
