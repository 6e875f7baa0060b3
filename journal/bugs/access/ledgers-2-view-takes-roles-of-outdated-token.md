# ledgers-2: a view takes the roles of a token that precedes its creation

**Found by** an independent model tester of the clients' record and of later tokens.

**Symptom.** A user had submitted a stream job as an operator, with a token that had an `iat`. A view that the user later created without that role, with a token without an `iat`, kept reading after a `REVOKE`. If the earlier token had fewer roles instead, the view was never maintained.

**Cause.** Since the fix of tokens-6, a token without an issue time no longer deletes the stored one, which `GrantEnforcer` and `ViewMaintainer` apply to every view of that user.

**Fix.** From protocol version 7 on, a view that such a token creates stores its creation time with its owner. Only a token issued over 60 s later replaces its roles, as for a stream job. Deleting the stored token instead would bring back tokens-6.

**Test.** `NamedUserTest.viewOfTokenWithoutIssueTimeTakesRolesOfLaterTokensOnly`.
