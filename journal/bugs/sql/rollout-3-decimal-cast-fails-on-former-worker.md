# rollout-3: a decimal cast fails on a former worker

**Found by** an independent model tester of the operator's tools.

**Symptom.** Under an upgraded leader, a batch job in Trino's dialect failed with `ieee_math ... is not supported`.

**Cause.** The planner used the new kernel whatever the active protocol version was.

**Fix.** Until version 7 is active, `MixedReleases` replaces the call in a batch plan by the former `CAST`. A stream job or a view that has accepted `trino-decimal-casts` still needs upgraded workers, so after a downgrade a view that keeps its plan waits for the next upgrade.

**Test.** `KafkaStreamPlanTest.batchJobUsesNewDecimalKernelOnceNoPreviousWorkerCanRunIt`. `system-tests/known-issues/upgrades/former_leader_cannot_refresh_decimal_cast.py` shows the view's failure.
