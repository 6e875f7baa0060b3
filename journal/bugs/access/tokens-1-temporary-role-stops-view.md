# A view stops when its creator loses a temporary role

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** A view was refreshed while its creator had `keelson-developer`, which it does not need. It failed at the next token without that role.

**Cause.** `ViewMaintainer` submits with all roles of the latest token, and `GrantEnforcer` takes the developer or operator role of a submission as needed.

**Fix.** The refresh lowers those two roles to what the creator had. Only if it is refused that way does it use the gained role, which it then needs: a creator who became an operator may have no other role.

**Test.** `NamedUserTest.viewNeedsNoRoleThatItsCreatorHadTemporarily`.
