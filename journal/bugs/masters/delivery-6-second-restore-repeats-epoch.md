# delivery-6: two restores of one backup gave the same epoch

**Found by** an independent model tester of the fixes to commits.

**Symptom.** A backup that was taken soon after a restore was restored twice. The second time, a table refused jobs with `STALE_EPOCH`.

**Cause.** The new term was the maximum of the Unix time and the old term plus a million. For 11 days after a restore, the clock thus had no effect.

**Fix.** The term is the Unix time. The million is added only if the clock is behind the log's term.

**Test.** `CopiedLogTest`.
