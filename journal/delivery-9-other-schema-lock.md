# A lock in another schema blocks PostgreSQL commits

Found by an independent model tester of commits and sinks. An overwrite waited for an open transaction that had dropped another schema.

**Cause.** `RenameResolver` reads `keelson_commits_v1` in every schema, to find the marker of a table that has changed its schema.

**Not fixed.** Skipping a locked marker table would let an overwrite miss the table's stream owner, which would then continue on
replaced rows without an error. The wait ends with the lock and loses nothing.

**Test.** `system-tests/known-issues/history/other_schema_lock_blocks_commit.py`, an expected failure.
