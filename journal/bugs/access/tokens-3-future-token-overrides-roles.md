# A token with a future issue time overrides the user's roles

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** After one token whose `iat` was a day ahead, a new stream job failed for the lack of a role that its own token had.

**Cause.** `JwtVerifier` does not bound `iat`, and `UserStore` keeps the maximum.

**Fix.** Open. An `iat` beyond the allowed clock skew could be ignored.

**Test.** `system-tests/known-issues/users/future_token_overrides_roles.py`.
