# operator-14: a replacement with the same id never joins

**Found by** an independent model tester of the operator's procedures.

**Symptom.** The old master was removed, and the new one was never added.

**Cause.** The leader prefers the address in its own `--masters`, which was that of the dead machine.

**Fix.** Such a request is refused before anything changes, and the error asks for another id.

**Test.** `MasterRecoveryTest.replacementThatDoesNotAnswerChangesNothing`.
