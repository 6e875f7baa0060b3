# A worker was reserved for the backup of its own task

**Found by** an independent model tester of the fixes to scheduling.

**Symptom.** `SELECT 1` waited for 70 s beside six idle slots.

**Cause.** `Dispatcher` isolated a straggler's backup after two crashes, although the original attempt was running.

**Fix.** Such a task gets no further backup.

**Test.** `RetrySimulationTest.reservesNoSecondWorkerForAnIsolatedStraggler`.
