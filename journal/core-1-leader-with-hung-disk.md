# core-1: a leader with a hung disk stays leader

**Found by** an independent model tester of the core.

**Symptom.** No job advanced, and no follower campaigned.

**Cause.** Ratis sends heartbeats while its log writer blocks, and an append had no timeout.

**Fix.** After an append of 15 s, the leader ends its epoch and sends nothing more in that term. A step-down would need the disk. A single master keeps waiting.

**Test.** `ReplicatedLogTest.leaderWhoseAppendHangsIsReplaced`.
