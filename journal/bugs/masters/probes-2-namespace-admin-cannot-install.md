# A namespace's admin cannot install or upgrade the chart

**Found by** an independent model tester of the fix for runbooks-5.

**Symptom.** The `helm upgrade` of a release of e39a200f fails with `cannot get resource "validatingadmissionpolicies"`.

**Cause.** `masters.admissionPolicy` is true by default, and the policy is a cluster-wide object.

**Fix.** The policy, which no release had, is removed. runbooks-5 stays open.

**Test.** None, since the chart has no such object. The finder's scripts are in 8daf88b9.
