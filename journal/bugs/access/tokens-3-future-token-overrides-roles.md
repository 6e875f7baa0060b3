# A token with a future issue time overrides the user's roles

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** After one token whose `iat` was a day ahead, a new stream job failed for the lack of a role that its own token had.

**Cause.** `JwtVerifier` does not bound `iat`, and `UserStore` keeps the maximum.

**Fix.** An `iat` over 60 s ahead counts as absent. The token stays valid.

**Test.** `AuthenticatorTest.reportsNoTokenWithAFutureIssueTime` and `NamedUserTest.ordersTokensByTheProvidersClockAndIgnoresFutureIssueTimes`.
