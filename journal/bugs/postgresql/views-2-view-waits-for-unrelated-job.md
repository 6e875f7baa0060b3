# A function view waits for an unrelated publication

**Found by** an independent model tester of the fix of audit-2.

**Symptom.** `SERVICE_UNAVAILABLE` after 25 s, although the function reads no table.

**Cause.** The fix of audit-2 assumes that a function may read any table of its database.

**Fix.** Not attempted. The fix of audit-2 stays, because that bug was silent.

**Test.** `system-tests/known-issues/postgresql/function_view_waits_for_unrelated_job.py`. Its trigger sleeps. With a wait for a lock, the query succeeds after the publication's lock timeout.
