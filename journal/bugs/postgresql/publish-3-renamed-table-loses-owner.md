# A renamed table lost its stream owner

Found by an independent model tester of the commit fixes, which had introduced it. No release has it. A new job appended every
event again.

**Cause.** Markers were found only by name.

**Fix.** A table without a marker takes over the one that has its OID.

**Test.** `PostgresCommitTest.renamedTableKeepsItsOwner`.
