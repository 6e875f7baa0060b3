# operations-2: a restored cluster could not write its tables

**Found by** an independent model tester of the operator's procedures.

**Symptom.** After the documented restore, each job that wrote a table which a later epoch had written was refused, as if the masters had no quorum.

**Cause.** The restored log continued in its old term, and the tables kept their fencing tokens.

**Fix.** The procedure has a further step, the file `raft/restored`, which makes a master raise its term once. The error names it. An automatic raise was rejected: a trial copy
of a running cluster, or an older log that was started by mistake, would then fence the real cluster out of its tables.

**Test.** `BackupTest.jobsContinueExactlyFromACopyOfMastersStorageAndSinks`. The finder's script showed the failure without the fix.
