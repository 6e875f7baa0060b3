# A follower's hint failed the TLS host check

**Found by.** An independent model tester of backup and restore.

**Symptom.** The client exited although its list had a valid name for the leader.

**Cause.** The hint named an address that the certificate lacks, and one certificate error ended the request.

**Fix.** The client ignores such a hint and tries its list. It reports the certificate at once only if all listed masters fail the check.

**Test.** `ClientFailureTest.triesOtherMastersAfterFailedHandshake`.
