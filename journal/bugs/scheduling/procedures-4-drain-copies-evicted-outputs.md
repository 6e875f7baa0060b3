# A drain copied the same outputs without end

**Found by** an independent model tester of the operator's procedures.

**How it showed.** `node drain` did not return while the other workers were short of disk space.

**Cause.** The drain copied outputs that only a recovery would read, and their targets evicted them.

**Fix.** Such outputs are copied only to workers with space, and not at all once their stage has lost outputs to an eviction.

**Test.** `DrainSimulationTest.finishesADrainWhoseTargetsEvictTheCopies`.
