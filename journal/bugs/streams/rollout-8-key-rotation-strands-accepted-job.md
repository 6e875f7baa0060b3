# rollout-8: a key rotation strands a job that was resumed before the activation

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job of e39a200f over a catalog view accepted `earlier-plan` before protocol version 7 was active. After a later rotation of `encryption.key`, every resume of its unchanged script was refused.

**Cause.** A dependency got its `meaning_digest` only with protocol version 7. Without it the re-encrypted entry counted as changed, so the script counted as edited and did not keep the earlier plan.

**Fix.** The digests are now in `Submission.meaning_digests`. Release e39a200f compares whole dependencies, but ignores an unknown field of the submission, so they are written at every protocol version.
A job that only a leader of e39a200f has submitted still has none, and needs the resume that the changelog names.

**Test.** `CatalogStoreTest.dependencyFromBeforeTheActivationSurvivesKeyRotation`.
