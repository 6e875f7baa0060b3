# operator-2: a committed job ended as `FAILED` with visible output

**Found by** a model's review of the project's record, and reproduced by an independent model tester.

**Symptom.** After the recovery from a survivor that had missed the commit, the job ran again. Its input had been archived, so it failed, with all its rows in the table.

**Cause.** Only a job that reaches its commit looks for its marker.

**Fix.** A copied log continues in a much later epoch. That gap marks the live batch jobs with sinks, from protocol version 7. If such a job fails or is cancelled, each table is probed for its marker. [If one may have it](operations-4-restore-abandons-cancelled-load.md), the job is `ABANDONED`, and keeps its load key and its staged files.

**Test.** `OutcomeProberTest.jobThatFailsAfterARecoveryFromAnOlderLogReportsTheTablesThatItHasChanged`.
