# Widening a column's scale failed an upserting stream

Found by an independent model tester of the commit fixes, which had introduced it. No release has it. The table was reported as
restored.

**Cause.** The row sample hashes the text of values, which depends on their type.

**Fix.** A sample applies only while the column types are unchanged. A reload between the same two commits as a change of the
columns is not detected.

**Test.** `PostgresCommitTest.continuesOnReloadedRowsOnlyIfTheyAreCurrentOrConfirmed`.
