# A token without an issue time gives a view its removed role back

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** A later token without a role had ended a view's maintenance. After a `REFRESH` with the old token, and a request whose token had neither `iat` nor the role, the maintenance ran again with the creator's roles.

**Cause.** Any token without an issue time deleted the user's stored token, which was meant for `jwt.partial-roles`.

**Fix.** Only that option deletes it. If a provider stops sending `iat`, views keep the roles of the last token that had one, until the option is set.

**Test.** `AuthenticatorTest.reportsNoTokenWithoutAnIssueTime`.
