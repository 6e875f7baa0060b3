# A namespace's admin cannot install or upgrade the chart

**Found by** an independent model tester of the fix for runbooks-5.

**Symptom.** The `helm upgrade` of a release of e39a200f fails with `cannot get resource "validatingadmissionpolicies"`.

**Cause.** `masters.admissionPolicy` is true by default, and the policy is a cluster-wide object.

**Fix:** open.

**Test.** `kubernetes/namespace_admin_cannot_install.py`.
