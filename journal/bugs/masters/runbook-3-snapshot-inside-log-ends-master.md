# A new master on the old master's disk exited while it joined

**Found by** an independent model tester of the operator's procedures, as a lead from one run.

**Symptom.** The master exited with "the Raft server has stopped", and `node replace` timed out.

**Cause.** A leader sends its snapshot to each joining member. If that member's log is longer, Ratis keeps the later entries but moves its log writer back to the snapshot.

**Fix.** A member whose log has the snapshot's last entry commits up to it, so Ratis skips the installation.

**Test.** `ReplicatedLogTest.memberJoinsWithALogThatEndsAfterTheLeadersSnapshot`.
