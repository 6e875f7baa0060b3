# A key rotation blocked the resume

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** After the documented rotation of `encryption.key`, `--resume` failed, and a new job could not take over the sink.

**Cause.** The resume decrypted the predecessor's plan.

**Fix.** A submission also stores its state description, which has no option or literal, without encryption. A job of an earlier release is
matched by operator ids, unless only filters distinguish its operators. A job that must keep its previous plan needs the old key, because that plan has literals that may be secret.
The masters therefore also decrypt, and compare digests, with the keys in `previous-encryption.keys`. The resumed job is stored under the new key.

**Test.** `ResumedStreamTest.resumesByDescriptionAfterKeyRotation`, `previousKeyDecryptsPlanAfterRotation` and `RequestDigestsTest`.
