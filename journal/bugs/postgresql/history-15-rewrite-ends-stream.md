# Filtering a PostgreSQL table ended the stream job that appends to it

Found by an independent model tester who checked client histories against the promises. The job failed, and could not be resumed.

**Cause.** Every overwrite deleted the stream's marker.

**Fix.** An overwrite that reads its own table keeps the marker, as the equivalent `DELETE` does.

**Test.** `PostgresCommitTest.streamContinuesOnlyAfterAnOverwriteThatReadsItsTable`.
