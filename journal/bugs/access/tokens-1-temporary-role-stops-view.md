# A view stops when its creator loses a temporary role

**Found by** an independent tester of tokens and stored zeros.

**Symptom.** A view was refreshed while its creator had `keelson-developer`, which it does not need. It failed at the next token without that role.

**Cause.** `ViewMaintainer` submits with all roles of the latest token, and `GrantEnforcer` takes the developer or operator role of a submission as needed.

**Fix.** Open. The refresh could omit those two roles unless the creator had them.

**Test.** `system-tests/known-issues/users/temporary_role_stops_view.py`.
