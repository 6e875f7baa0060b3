# A replacement from a view with a function did not stop the table's stream

Found by an independent model tester of the commit fixes, which had introduced it. No release has it. The stream ran on without
its earlier rows.

**Cause.** A read that was only assumed counted as proof that the job rewrites its own table.

**Fix.** Such a scan is marked, and serves only the conflict check.

**Test.** `PostgresCommitTest.streamContinuesOnlyAfterAnOverwriteThatReadsItsTable`.
