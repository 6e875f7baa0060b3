# A batch job published its other tables before the one that it had read

Found by an independent model tester who checked recorded requests against the promises. A row was both billed and pending, and
the job stayed `COMMITTING`.

**Cause.** After 5 s in doubt, the first table was skipped so that the others could be released. An outside insert then made it
refuse the commit for good.

**Fix.** A batch job does not skip a first table that it has read, nor any once it is asked to end. Writers of its other tables
then wait until that table is reachable.

**Test.** `PartialCommitTest.commitWaitsForAFirstTableInDoubtIfTheJobHasReadItOrIsCancelled`.
