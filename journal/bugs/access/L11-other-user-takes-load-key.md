# A user blocks another user's load by taking its key

**Found by** an independent model tester of named users and grants.

**Symptom.** A user without a grant on a schema ran a load with the key `monday` in a schema of their own. The load of that schema with the key was then refused forever.

**Cause.** A load key, like a request id, has one holder in the cluster.

**Fix.** None is possible under P14 and P5. In the reported case both jobs take the key and change a table, which P14 forbids whatever the tables are.
Request ids per user would let an operator's retry of a user's submission, or a retry after a change of the user's name, create a second job, which P5 forbids. A key or an id with a random part cannot be taken first.

**Failed attempt.** After another user's successful load, a load with that key ran unless both wrote one table. It was reverted because of [leaders-6](leaders-6-load-repeats-after-rebuild.md): rows move between tables, so different tables do not prove different loads. A key per user has the same fault.

**Test.** `system-tests/known-issues/users/other_user_takes_load_key.py`.
