# history-13: a deposed leader answers from its stale state

**Found by** an independent model tester of client histories.

**Symptom.** After a pause, the old leader called a cancelled job `RUNNING`, and refused the retry of an acknowledged resume.

**Cause.** It confirmed its leadership only for a missing job.

**Fix.** Every API request first confirms the leadership with an empty log entry. A lease was rejected: replies that queued up during a pause would renew it. Cost: one round trip to the followers per request.

**Test.** `MasterRecoveryTest.leaderWithoutAQuorumAnswersNoStatusRequest`.
