# An UPDATE ended an upserting job that retracts keys

Found by an independent model tester of commits and sinks. A top-100 job failed with `SINK_CONFLICT` although its table was correct.

**Cause.** The baseline's keys were selected before the commit, which retracted all of them. An outside `UPDATE` then renewed the
`xmin` of the remaining rows, so that no row appeared to precede the baseline.

**Fix.** The baseline also includes up to 32 earlier keys that are selected after the commit's deletions.

**Test.** `PostgresCommitTest.upsertsContinueAfterRetractingTheFirstRowsBesideAnotherWriter`.
