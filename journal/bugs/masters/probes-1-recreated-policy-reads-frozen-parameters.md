# A recreated admission policy blocks every rollout of the masters

**Found by** an independent model tester of the fix for runbooks-5.

**Symptom.** After one upgrade with `masters.allowQuorumLoss=true`, later upgrades succeed in Helm but replace none of three ready masters, and scaling them to 0 stalls.
After `helm uninstall` and a new installation, the policy can instead allow a rollout that ends the quorum.

**Cause.** The policy's parameter is a StatefulSet. When the last binding with a built-in parameter kind is deleted, the API server stops that kind's informer until it restarts
(kubernetes/kubernetes#130887). A later policy reads the outdated `readyReplicas`, or finds no parameter.

**Fix.** The policy, which no release had, is removed. runbooks-5 stays open.

**Test.** None, since the chart has no such object. The finder's scripts are in 8daf88b9.
