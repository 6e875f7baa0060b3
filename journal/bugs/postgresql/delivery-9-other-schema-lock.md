# A lock in another schema blocks PostgreSQL commits

Found by an independent model tester of commits and sinks. An overwrite waited for an open transaction that had dropped another schema.

**Cause.** `RenameResolver` reads `keelson_commits_v1` in every schema, to find the marker of a table that has changed its schema.

**Fix.** Skipping every locked marker table would let an overwrite miss a moved table's owner. But `SET SCHEMA` updates the table's row in `pg_depend`,
whose `xmin` then differs from that of its row type's. A locked marker table of another schema is skipped unless the table has been moved. A new stream job on
a table with rows still waits, because after a restore only the markers' samples identify a table.

**Test.** `PostgresCommitTest.lockedMarkersOfAnotherSchemaDelayOnlyATableThatWasMoved`.
