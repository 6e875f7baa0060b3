# With clock skew, an earlier token fails the job of a later one

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** The provider's clock was 55 s ahead. A token from before the user got a role failed a stream job that a later token had submitted.

**Cause.** `TokenRecorder` compares `iat` with the leader's clock, and marks the submitting token as seen without logging it.

**Fix.** A stream job's submission stores the `iat` of its token, which also counts as a token of that user, and later tokens are compared with it. A job without one is compared by its submit time plus the allowed skew.
A job that is submitted with an older token than the user's latest now has the latest one's roles too, except a `REFRESH`, whose failure would end the view's maintenance. The catalog and the plan cache do not get the `iat`.

**Test.** `NamedUserTest.ordersTokensByTheProvidersClockAndIgnoresFutureIssueTimes`.
