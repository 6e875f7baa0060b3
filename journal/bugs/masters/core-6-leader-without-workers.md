# core-6: a leader that no worker reaches stays leader

**Found by** an independent model tester of the core.

**Symptom.** All workers were `LOST`, although they reached both followers.

**Cause.** Leadership depended only on the followers' replies.

**Fix.** A leader that has had no heartbeat for 15 s asks its followers, and resigns if one of them gets heartbeats. Resigning without that evidence would make a cluster without workers hold elections forever.

**Test.** `ReplicatedLogTest.leaderResignsIfWorkersReachOnlyItsFollowers`.
