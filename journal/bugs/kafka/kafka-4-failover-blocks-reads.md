# A failover blocks reads of an unsent batch commit

**Found by** an independent model tester of commits, by reading.

**Cause.** `JobManager.recoverJobs` begins a publication for every pending commit, also a suspended one that has changed nothing.

**Fix.** Skipping suspended batch commits passed a unit test. It is not included, because it relaxes read isolation and has not run on a real cluster.

**Test.** None.
