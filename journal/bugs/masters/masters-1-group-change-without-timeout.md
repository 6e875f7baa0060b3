# masters-1: the removal of a master did not return

**Found by** `ReplicatedLogTest.replacedMemberJoinsAndVotes`, once, on an overloaded machine.

**Symptom.** The leader sent heartbeats for 60 s, and Ratis's `setConfiguration` neither returned nor failed.

**Cause.** Ratis has no timeout for the entries of a change, and recomputes the commit index only after a flush or a follower's progress. Keelson's
timeout covered only its own appends, and the group had none. Why that entry stalled is unknown.

**Failed attempts.** About 650 removals and over 10,000 other changes on four overloaded cores did not reproduce it. A stale match index of a
restarted appender was ruled out by a test.

**Fix.** While a change is pending, the leader appends an empty batch each second. That either commits the change's entries with it, or makes the leader
resign after 15 s, which fails the change with a request to repeat it. Tests now log the failures of Ratis's appenders.

**Test.** `ReplicatedLogTest.changeWhoseEntriesStallFailsAndTheGroupContinues` injects the stall: the followers answer, but get no entries.
 `memberJoinsIfItFirstAnswersAfterTheElectionTimeout` covers a change that is pending for several seconds.
