# A worker kept the local state of an ended stream job

**Found by** a model tester, in a run with random faults.

**How it showed.** Files stayed in `temporary/stream/` for over 135 s, in one of two runs.

**Cause.** That run was not reproduced. The code had two possible causes. The directory was deleted once, while cancelled tasks and merges
could still create it again. A deployment could also arrive after the end of its job.

**Fix.** The worker deletes the directories of unknown jobs every 5 s, and ignores deployments of recently ended jobs.

**Test.** `WorkerNodeTest.deletesStreamStateThatAppearsAfterItsJobHasEnded`.
