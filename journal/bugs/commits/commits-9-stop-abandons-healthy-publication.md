# `job stop` abandoned a healthy publication under load

Found by `UpgradeTest`, once, on overloaded cores. The stopped job had the error "The table has not answered in time".

**Cause.** The 30 s for the last publications counted from the stop request. After a slow last checkpoint or an earlier commit, an attempt was withdrawn
after only 3 s. That run kept no logs, so one attempt may also have taken 30 s, which still ends the job.

**Fix.** Each commit gets the whole time, from when it becomes its job's first. A failover does not restart it.

**Test.** `PartialCommitTest.slowLastCheckpointDoesNotShortenItsPublication`.
