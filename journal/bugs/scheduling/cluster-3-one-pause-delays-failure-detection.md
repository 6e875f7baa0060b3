# One pause of a rack delayed failure detection

**Found by** an independent model tester of the scheduling and client fixes.

**How it showed.** Seven workers paused together for 15 s and resumed 0.9 s apart. The next silent worker was `SUSPECT` after 17 s instead of 3 s.

**Cause.** `SuspectTimeout` distinguished silences only by their ends, so it took the one pause for overload.

**Fix.** Silences that start within 0.7 s of each other are one sample too.

**Test.** `WorkerRegistryTest.keepsTheTimeoutAfterOnePauseWhoseWorkersResumeAtDifferentTimes`.
