# K20: with one of three masters dead, a restart of a second stops the group

**Found by** the project's own documented limits, and reproduced by an independent model tester of client histories.

**Symptom.** Two of three masters run, and neither leads until an operator acts.

**Cause.** The restarted master's vote gate waits for the dead one's report.

**Fix.** None is possible within the group. Let A survive, B restart and C be dead. While A was cut off, C may have won a later term with B's vote and committed entries with B.
If B's disk is then rolled back, A and B look exactly as they do with an intact disk, and electing either loses those entries. A clean-shutdown file is rolled back with the disk.
`VoteGateModelTest.eachRuleOfTheGateIsNecessary` finds that loss when the gate asks only a majority. A witness in the storage would make failover depend on the storage. Five masters avoid the case.

**Test.** `system-tests/known-issues/run K20`.
