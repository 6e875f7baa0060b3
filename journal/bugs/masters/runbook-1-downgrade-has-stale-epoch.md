# After a downgrade, tables refused the restored cluster's epoch

**Found by** an independent model tester of the operator's procedures.

**Symptom.** An INSERT failed for a Delta table that the later version had written.

**Cause.** The changelog referred to the backup procedure, which restores only the sinks of unfinished jobs and then raises the epoch. Earlier releases ignore `raft/restored`.

**Fix.** Those releases cannot change, so the changelog now requires every table that is written after the upgrade to be restored too.

**Test.** None in CI, because it needs an earlier release.
