# status-2: a checkpoint that waited for a catalog change was said to wait for the master log

**Found by** a model that read the code, and confirmed in the simulator.

**Symptom.** The wait cause named the master log, although the log was healthy.

**Cause.** `StreamJobManager` defers the decision, which the coordinator takes for an append in progress.

**Fix.** The manager replaces the cause while it defers the decision.

**Test.** `ViewSimulationTest.namesTheChangeOfAnInputForWhichACheckpointWaits`.
