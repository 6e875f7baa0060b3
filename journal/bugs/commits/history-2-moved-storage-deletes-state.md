# history-2: a moved storage loses a running job's state

**Found by** an independent model tester of client histories.

**Symptom.** The storage was moved, with a symbolic link at the old path. The job ran on local copies, and failed for good at the next restart.

**Cause.** That of operator-1: the list of retained files was filtered by a string prefix under the new root, and came out empty.

**Fix.** `CheckpointGarbage` filters by key. The log also records the storage's URI, and a leader stops if unfinished jobs refer to a path that no longer leads to its storage. Rewriting URIs on every read was rejected, because a user's table path can contain a job id too.

**Test.** `GarbageCollectorTest.retainsStateThatTheLogNamesBelowAnotherRootAndDeletesNothingThere`. `MasterNodeTest.stopsIfUnfinishedJobsReferToAnotherStoragePath`.
