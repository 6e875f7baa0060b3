# procedures-2: stopped stream jobs fill the masters' heap

**Found by** an independent model tester of the operator's procedures.

**Symptom.** After 80 stops and resumes with a checkpoint of 1 MiB, a master of 640 MB could not start.

**Cause.** A checkpoint of up to 1.5 MiB is inline in the log, and stayed so in the job history.

**Fix.** The collector moves a finished job's commits above 32 KiB to the storage and logs their URIs. They have a directory of their own, which the job's sweep skips, because that sweep may have read the earlier record.

**Test.** `GarbageCollectorTest.movesTheLargeCheckpointOfAFinishedJobOutOfTheHeap`.
