# rollout-4: a view that fails on an upgraded worker advises a resume

**Found by** an independent model tester of the operator's tools.

**Symptom.** With the workers upgraded first, `UNACCEPTED_CHANGE` of a materialized view advised a resume, which is refused for a view. It did not describe the changes either.

**Cause.** `PreviousLeaderCheck` has one message for all jobs.

**Fix.** Open.

**Test.** `system-tests/known-issues/upgrades/view_error_advises_resume.py`, with `KEELSON_E39A200F` set to that release's launcher.
