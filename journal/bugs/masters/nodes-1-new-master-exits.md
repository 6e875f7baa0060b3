# A new master with an open vote gate exited

**Found by** an independent model tester of clients, the master group and status.

**Symptom.** With two of five masters gone, the first replacement exited 3 s after its start on an empty directory.

**Cause.** It campaigned before it was a member. A Ratis leader tells such a candidate to shut down if the candidate's log ends before the latest configuration entry.
The earlier test stopped only followers, so that entry had index 0.

**Fix.** A candidate with an empty log ignores that instruction. A removed master that has a log still exits.

**Test.** `MasterReplacementTest.replacesTwoOfFiveMasters`, which now stops the leader first.
