# recheck-3: `ALTER TABLE ... SET SCHEMA` loses the stream owner

**Found by** an independent model tester of the fixes to stream state and commits. **Not fixed.** The script is in `system-tests/known-issues/recheck/`.

- Class: duplicates, silent. Regression from 272d3c3b: no. A variant of publish-3. Promises: BR5, SINK1.
- Expected: a new job is refused. Actual: `--resume` is refused, and a new job appends each event again.
- Cause: `connectors/jdbc/publish/CommitTable.followRename` searches only the markers of the new schema.
- Script: `moved_table_loses_owner.py`.
