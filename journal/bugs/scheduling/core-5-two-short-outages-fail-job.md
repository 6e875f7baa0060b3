# Two short storage outages, ten minutes apart, failed a batch job

**Found by** an independent model tester of scheduling and recovery.

**How it showed.** The job failed with "kept failing for 605 s" after two attempts.

**Cause.** The outage was measured from the task's first external error, however long the retry had run since.

**Fix.** Each attempt adds at most one minute. A store that accepts connections and never answers therefore takes eleven attempts, and
longer than ten minutes, to fail a job.

**Test.** `RetrySimulationTest.countsNoOutageWhileATaskRunsBetweenTwoShortOutages`.
