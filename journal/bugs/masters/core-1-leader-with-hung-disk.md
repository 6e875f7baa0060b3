# core-1: a leader with a hung disk stays leader

**Found by** an independent model tester of the core.

**Symptom.** No job advanced, and no follower campaigned.

**Cause.** Ratis sends heartbeats while its log writer blocks, and an append had no timeout.

**Fix.** After an append of 15 s, the leader ends its epoch and sends nothing more in that term. A step-down would need the disk. A single master keeps waiting.

The first version failed its test on an overloaded machine. Reading showed three gaps, and closing the first two was not enough: any pause of 400 ms restarted the 15 s, an epoch's first append had no
timeout, and neither had a member that is elected but never becomes ready.

**Test.** `ReplicatedLogTest.leaderWhoseAppendHangsIsReplaced`.
