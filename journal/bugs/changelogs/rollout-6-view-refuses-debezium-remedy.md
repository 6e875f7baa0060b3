# rollout-6: a view cannot continue with the option that its Debezium error advises

**Found by** an independent model tester of the operator's tools.

**Symptom.** A view failed at a change that lacked a dropped column. After its table had got `debezium-json.ambiguous-changes` = `apply`, `REFRESH` was refused with `INCOMPATIBLE_STATE`.

**Cause.** The option is not among the Kafka connector's recovery keys, so it counts as a change of the rows.

**Fix.** Open.

**Test.** `system-tests/known-issues/streams/view_refuses_debezium_remedy.py`.
