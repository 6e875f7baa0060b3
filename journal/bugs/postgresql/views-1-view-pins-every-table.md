# A function view pins every table of its database

**Found by** an independent model tester of the fix of audit-2.

**Symptom.** `LIMIT_EXCEEDED` with 22,000 tables; 5,000 pass.

**Cause.** The fix of audit-2 begins a read of each table, and the submission's log record lists them all.

**Fix.** These reads are isolated but not pinned, because the job reads a copy.

**Test.** `ReadIsolationTest.isolatesACopiedReadWithoutPinningIt`.
