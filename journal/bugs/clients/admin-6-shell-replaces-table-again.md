# A second INSERT in the shell replaced the table again

**Found by** an independent model tester of the operator's tools and clients.

**Symptom.** After `CREATE OR REPLACE TABLE` and an INSERT with an unknown outcome, the next INSERT deleted its rows.

**Cause.** The replacement stayed pending, because the shell had not seen the first INSERT succeed.

**Fix.** The next write is refused until that outcome is known ([admin-4](admin-4-shell-repeats-unknown-write.md)).

**Test.** `SqlShellTest`.
