# clients-15: a refused replacement has removed a master

**Found by** an independent model tester of the clients.

**Symptom.** With a new address on which nothing listened, the answer was 409 and the group had two members. history-14 and clients-15 are one bug.

**Cause.** The old master was removed before the new one was contacted.

**Fix.** The leader first calls the new master. A failure after the removal is 504, and a repetition completes the change.

**Test.** `MasterRecoveryTest.replacementThatDoesNotAnswerChangesNothing`.
