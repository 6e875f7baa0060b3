# A task that silenced its worker was retried on every worker

**Found by** an independent model tester of batch scheduling.

**How it showed.** One row stopped its worker without closing its connections. All 24 workers were down after 173 s, and the job was still
running.

**Cause.** Only a refused connection or a restart counted as a crash. An attempt on a `LOST` worker was a loss, of which a job may have
1,000, and the next isolated attempt started 3 s after the suspicion.

**Fix.** An attempt on a `LOST` worker counts as a crash, unless the worker was already silent at its assignment. Without that exception,
one loss of many workers could hit a task three times. A task whose isolated attempt is on a suspect worker waits until that worker is back
or `LOST`, which can cost it 35 to 60 s. 

**Test.** `RetrySimulationTest.failsATaskThatSilencesItsWorkers`. The two tests after it check that losses and pauses still fail no job.
