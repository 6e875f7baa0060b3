# rollout-4: an upgraded worker advises a view to resume

**Found by** an independent model tester of the operator's tools.

**Symptom.** A materialized view that failed on an upgraded worker advised a resume, which a view refuses, and named the changes without their descriptions.

**Cause.** `PreviousLeaderCheck` had one short text, and a deployment does not show whether its job maintains a view.

**Fix.** The error describes each change, and names both commands.

**Test.** `KafkaStreamPlanTest` asserts the text.
