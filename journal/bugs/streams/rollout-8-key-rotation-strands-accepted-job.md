# rollout-8: a key rotation strands a job that was resumed before the activation

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job of e39a200f over a catalog view accepted `earlier-plan` before protocol version 7 was active. After a later rotation of `encryption.key`, every resume of its unchanged script was refused.

**Cause.** A dependency gets its `meaning_digest` only with protocol version 7. Without it the re-encrypted entry counts as changed, so the script counts as edited and does not keep the earlier plan.

**Fix.** Open.

**Test.** `system-tests/known-issues/upgrades/key_rotation_strands_accepted_job.py`, with `KEELSON_E39A200F` set to that release's launcher.
