# A stream continued on a table that a restored dump lacked

Found by an independent model tester of the commit fixes, which had introduced it. No release has it. The job created an empty
table and ran on.

**Cause.** Any OID was accepted once the marker table had been restored.

**Fix.** After such a restore, a table that had rows must have some. A table that consumers had emptied then needs
`sink.last-applied-commit`.

**Test.** `PostgresCommitTest.refusesRestoredMarkersWithoutTheirTable`.
