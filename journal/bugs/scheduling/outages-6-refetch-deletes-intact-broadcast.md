# One invalid slice deleted the broadcasts of other tasks

**Found by** an independent model tester of batch scheduling, from reading the code.

**Symptom.** A task that found a slice corrupt or deleted also closed its broadcasts. That deletes their files, so each running reader spent one of its five runs.

**Cause.** The failure did not say which input was invalid.

**Fix.** An input records that its read failed, and only such a broadcast is closed.

**Test.** `ShuffleTest.keepsIntactBroadcastWhenASliceIsDamaged`.
