# A transaction group used the first URL's settings for all tables

Found by an independent model tester of the commit fixes, which had introduced it. No release has it. A trigger of the second
schema read the first schema's prices.

**Cause.** The group depended only on the database and the role.

**Fix.** It also depends on `currentSchema` and `options`. Tables that differ in those are committed one after another.

**Test.** `PostgresCommitTest.sharesNoTransactionWithOtherSessionSettings`.
