# rollout-6: a view cannot continue with the option that its Debezium error advises

**Found by** an independent model tester of the operator's tools.

**Symptom.** A view failed at a change that lacked a dropped column. After its table had got `debezium-json.ambiguous-changes` = `apply`, `REFRESH` was refused with `INCOMPATIBLE_STATE`.

**Cause.** The option is not among the Kafka connector's recovery keys, so it counts as a change of the rows.

**Fix.** `ambiguous-changes`, `tombstones` and `indexes-count-map-entries` are recovery keys with each prefix. `scan.on-missing-files`, and a `binary-handling-mode` of `bytes` or `base64`, do not affect the rows.
`hex` and `key.format` still need `FULL`, because they can give the earlier records other values.

**Test.** `ViewMaintenanceTest.continuesWithDebeziumOptionsThatErrorsAdvise` and `keepsStateWhenOptionWithoutEffectOnRowsChanges`.
