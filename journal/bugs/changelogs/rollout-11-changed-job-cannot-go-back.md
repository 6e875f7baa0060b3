# rollout-11: a job with this release's meaning cannot continue after a downgrade

**Found by** the model that repeated an independent model tester's rolling upgrade, way back and activation at ff2df22a.

**Symptom.** Three stream jobs and two materialized views had accepted changes of Debezium or Avro values. After the downgrade, e39a200f answered each resume and `REFRESH` with an internal error that names `requires-leader-later-than-e39a200f`.
The other 17 sinks stayed exact, and all were exact after the next upgrade.

**Cause.** The fix of rollout-7 marks such a plan on purpose, because e39a200f would silently mix both meanings in one state.

**Fix.** Open. The marker stays, because a wrong answer is worse than a refusal. A released leader cannot ask for an acceptance.

**Test.** `MeaningChangesTest.previousLeaderCannotConvertStoredPlanOfChangedJob`.
