# Duplicate keys among 4,000 trigger violations stalled a commit

**Found by** an independent model tester of the fixes to PostgreSQL commits.

**Symptom.** No commit within 75 s.

**Cause.** The first fix of final-1 tried all pairs without a limit if the candidates violated a constraint that is not deferrable.

**Fix.** Beyond the limit, such a row is paired with the latest 8 candidates. That was not enough: the script still timed out, in one run on a busy machine.

**Test.** `postgresql/trigger_rejections_stall_commit.py`.
