# rollout-1: a joined Debezium table changes its values without an acceptance

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the upgrade, a resumed job that joined a bounded `debezium-json` table had both `19001` and `2022-01-09` for one date.

**Cause.** The change `debezium-changes` tested only unbounded sources.

**Fix.** It also tests bounded scans.

**Test.** `KafkaStreamPlanTest.upgradeNamesTheChangedValuesOfJoinedChangelog`.
