# operations-6: `helm rollback` fails after the autoscaler has changed the worker count

**Found by** an independent model tester of the operator's procedures.

**Symptom.** The rollback changed the masters, and then failed with a conflict on the workers' `.spec.replicas`, so the workers kept the new image. With client-side apply it cut 12 workers to 3 instead.

**Cause.** If an upgrade has enabled the autoscaler, each revision repeats the count of its time, because removing the field would reset it to 1. A rollback applies that old count.

**Fix.** Partial. With server-side apply, revisions omit the field once the autoscaler owns it, and rollbacks to them work. The revision that enables the autoscaler must still have the field: Helm is then its only owner,
and a chart cannot hand it to another one. A rollback to that revision or an earlier one still fails, and client-side apply is unchanged. `helm upgrade` with the earlier image works in all cases.

Two further designs were rejected by reasoning. A second Deployment for autoscaled workers would start with one pod. An autoscaler for fixed counts too would keep the field out of new revisions, but cannot
express a count of 0, and the first revision after an earlier release would still need the field.

**Test.** `HelmChartTest.keepsWorkersWhenTheAutoscalerIsEnabled`, and for the rest `system-tests/known-issues/kubernetes/rollback_conflicts_with_autoscaler.py`.
