# `helm upgrade` replaced a master while another was down

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** With `keelson-master-0` not ready, the update deleted `keelson-master-2`, which left one master of three.

**Cause.** With the policy `Parallel`, the StatefulSet controller waits only for pods that it has replaced, and a disruption budget does not apply to
updates. `OrderedReady` cannot start a new group.

**Fix.** The chart refuses a change of the masters' pods if the controller would replace a master that the quorum needs. Other changes, such as the
workers' count, still work. `masters.allowQuorumLoss` permits an update that is itself the repair.

That check runs only at the start of `helm upgrade`.

**Failed attempt.** An admission policy refused the controller's deletion of a ready master unless the StatefulSet had more ready pods than a quorum (9582f4cb). It passed its test,
but could block every rollout (probes-1) and needed a cluster-wide permission (probes-2). Both are worse than this bug, so it was reverted.

**Test.** `HelmChartTest.refusesToReplaceAMasterThatTheQuorumNeeds`; `kubernetes/rollout_ends_quorum.py` shows what remains.
