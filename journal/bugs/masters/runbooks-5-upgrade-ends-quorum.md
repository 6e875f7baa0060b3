# `helm upgrade` replaced a master while another was down

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** With `keelson-master-0` not ready, the update deleted `keelson-master-2`, which left one master of three.

**Cause.** With the policy `Parallel`, the StatefulSet controller waits only for pods that it has replaced, and a disruption budget does not apply to
updates. `OrderedReady` cannot start a new group.

**Fix.** The chart refuses a change of the masters' pods if the controller would replace a master that the quorum needs. Other changes, such as the
workers' count, still work. `masters.allowQuorumLoss` permits an update that is itself the repair.

That check runs only at the start of `helm upgrade`. An admission policy therefore refuses the controller's deletion of a ready master unless the StatefulSet has more ready
pods than a quorum, and the controller retries. A first version exempted a count below the quorum, but the controller deletes the next pod before its status counts the last
replaced one. The cost: the chart needs a cluster-wide permission. Kubernetes 1.29 lacks the API.

**Test.** `HelmChartTest.refusesToReplaceAMasterThatTheQuorumNeeds` and `pausesARolloutWhileAnotherMasterIsDown`.
