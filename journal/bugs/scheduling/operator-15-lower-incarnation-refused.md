# A worker with a lower incarnation was refused without a message

**Found by** an independent model tester of the operator's procedures.

**How it showed.** A worker that had run with a fast clock restarted with an empty directory, and stayed `LOST` until the next failover.

**Cause.** The leader compared the incarnation, which comes from the clock, even with that of a dead process.

**Fix.** Only a process that may still be running prevents the registration. The leader and the worker both log the refusal.

**Test.** `WorkerRegistryTest.acceptsALowerIncarnationOnceTheHigherOneHasExitedOrIsLost`.
