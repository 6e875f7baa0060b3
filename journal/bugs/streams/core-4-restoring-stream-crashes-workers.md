# A stream job that crashed workers during its restore was never failed

**Found by** an independent model tester of scheduling and recovery.

**How it showed.** The job was still running after 11 worker exits.

**Cause.** A crash counted only once all tasks had restored their state, but a source reads earlier.

**Fix.** Crashes count during the restore too. So does a silent worker that the job has left, if it becomes `LOST` before the job makes
progress.

**Test.** `StreamRestartTest.failsJobThatCrashesWorkersDuringItsRestore` and `failsJobThatSilencesItsWorkers`.
