# With clock skew, an earlier token fails the job of a later one

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** The provider's clock was 55 s ahead. A token from before the user got a role failed a stream job that a later token had submitted.

**Cause.** `TokenRecorder` compares `iat` with the leader's clock, and marks the submitting token as seen without logging it.

**Fix.** Open. The submission could store the `iat` of its token.

**Test.** `system-tests/known-issues/users/earlier_token_fails_job.py`.
