# One worker that crashed repeatedly failed a healthy job

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** A job failed with `WORKER_CRASHED` after three crashes of the same worker.

**Cause.** The restarted worker was idle, so it received the same tasks again, including their isolated attempts.

**Fix.** The log keeps the ids of the workers that crashed with a task. Its isolated attempt runs on another worker if one accepts it, and waits if those run other isolated attempts.
The cost: the third crash of a poisoned task now usually affects a further worker.

**Test.** `RetrySimulationTest.toleratesOneWorkerThatCrashesRepeatedly`.
