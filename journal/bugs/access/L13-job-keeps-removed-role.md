# A stream job keeps a role that its user has lost

**Found by** a model's review of the manual's limits.

**Symptom.** After the identity provider has removed a user from a role, that user's stream job or materialized view still reads the role's schemas.

**Cause.** The submission stores the roles of its token, and the provider reports no removal.

**Fix.** The leader logs the roles of a user's latest token, by `iat`, once it gets one that follows a stream job of that user. `GrantEnforcer` checks the job with those roles, and `ViewMaintainer` refreshes with them.
A provider that issues tokens with fewer roles to some clients would end valid jobs, and only the operator knows that, hence `jwt.partial-roles`. Cost: one log record per new token of such a user, from protocol version 7 on.

**Remaining.** If the user sends no later token, a removed role and a kept one give the cluster the same input. The rows that the job has written until then stay readable.

**Test.** `NamedUserTest.laterTokenWithoutTheRoleFailsStreamJobAndView` and `UserStoreTest`. For the rest, `system-tests/known-issues/users/job_keeps_removed_role.py`, whose tokens have no `iat`.
