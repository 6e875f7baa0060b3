# A dump without one table lost all markers

Found by an independent model tester of backups and restores. After `pg_dump --exclude-table`, no stream job of the schema could
resume.

**Cause.** One `regclass` that did not resolve failed the `COPY` of all markers.

**Fix.** Markers are keyed by name; see [restore-8](restore-8-dropped-table-marker.md). A table that is restored without the
marker table needs `sink.last-applied-commit`, which the error names. Rows of a table that only an earlier release has written
keep their `regclass`.

**Test.** `PostgresCommitTest.continuesOnReloadedRowsOnlyIfTheyAreCurrentOrConfirmed`.
