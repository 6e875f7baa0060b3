# Older appended rows are accepted if a consumer has updated them since the backup

Found by an independent model tester of commits and sinks. After a restore without `keelson_commits_v1`, the job continued with a row missing.

**Cause.** The sample of restore-6 hashes the table's first rows with their current values, so no row of the backup matches.

**Not fixed.** The restored table has none of the sampled rows, like one that a consumer has truncated and filled, which is allowed.
Hashing only the written columns would cover updates of the other columns, but widen the false conflicts of delivery-1. That was not tried.

**Test.** `system-tests/known-issues/history/reload_after_update_is_accepted.py`, an expected failure.
