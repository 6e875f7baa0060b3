# A replacement master with the old one's disk never joined

**Found by** an independent model tester of the operator's procedures.

**Symptom.** `node replace` removed the old master, and left a group of two.

**Cause.** The new master took another id's log for a copy after the loss of a majority, and raised its term. It then refused the leader, who ignores the term of a non-member.

**Fix.** Only a member of the copied log's group raises the term. The leader refuses a new master with a later term before it changes the group.

**admin-14.** With two of five masters gone, neither could be replaced, because the new master's vote gate waits for the other. The leader now accepts a new master whose gate is open,
if a quorum remains. The gate itself is unchanged; the operator skips it for an id that has never voted.

**Test.** `MasterReplacementTest`.
