# Workers that failed together with the leader delayed every later broadcast

**Found by** an independent model tester of batch scheduling.

**How it showed.** Minutes after a rack had failed, each broadcast join took 3 to 10 s instead of 1.4 s.

**Cause.** The new leader never mentioned those workers, so they stayed `ALIVE` in the other workers' directories and relay trees.

**Fix.** One peer timeout after its registration, a worker marks the unlisted workers `SUSPECT`. Excluded workers, such as one with a broken
path, also leave the relay trees. A related lead is fixed too: a worker now frees the join tables of a stage that the new leader has not
defined, whose completion it would never be told.

A worker that only relays is never excluded, so a broken path to it still cost 5 s per broadcast. Its child now skips it until a new connection succeeds.

**Test.** `WorkerNodeTest.forgetsWorkersThatDoNotRegisterWithTheNewLeader` and `ShuffleTest.skipsRelaysBehindABrokenPathInLaterBroadcasts`.
