# A failover blocks reads of an unsent batch commit

**Found by** an independent model tester of commits, by reading.

**Cause.** `JobManager.recoverJobs` begins a publication for every pending commit, also a suspended one that has changed nothing.

**Fix.** A new leader skips suspended batch commits, as the earlier leader did once it had suspended them.

**Test.** `CommitSimulationTest.tablesOfASuspendedBatchCommitStayReadableAfterAFailoverUntilItWrites`.
