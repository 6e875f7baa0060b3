# A query saw part of a failed stream job's checkpoint

Found by an independent model tester of commits and sinks. Under CPU load, a read of two tables was not refused although only one had the checkpoint.

**Cause.** The leader appended the publication's progress and the job's end on separate threads. Progress that follows the end has no effect.

**Fix.** The commit coordinator's records of one job are appended in order.

**Test.** `JobExecutorTest.appendsRecordsInOrderIfThreadsRunInReverseOrder`.
