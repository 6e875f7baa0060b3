# The lag restarts at 0 after a failover or a resume

**Found by** an independent model tester of client histories.

**Symptom.** `lagMillis` was 7,858 while the sink lacked an event of 28,463 ms.

**Cause.** `ProgressTracker` started from the current time.

**Fix.** Each checkpoint stores the time up to which the sinks were complete, and a new tracker starts there. Its first checkpoint does not
lower the lag, because the snapshots may be those of an earlier leader's barrier.

**Test.** `ProgressTrackerTest`.

A later tester saw a lag of 0 in the moment before a resumed job had figures. That status now counts from the submission of the first job of its chain (`JobSummaryTest`).
