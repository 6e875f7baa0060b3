# The upgrade stops a job that may hold emitted rows

**Found by.** An independent model tester of the fixes to stream state and commits.

**Symptom.** A running `TUMBLE` job with 2,000 keys failed at the upgrade, until it was resumed with `stream.resume.last-final-time`. Its rows were then exact.

**Cause.** The [repair of lost tombstones](stream-1-final-rows-appended-again.md) cannot decide whether a suspect row was emitted.

**Fix.** None. The job stops because either guess can be silently wrong. These sources of evidence were rejected by reasoning:

| Evidence | Why it does not decide |
|---|---|
| The stored watermark | It had not yet taken effect. The applied one was never stored. |
| The preceding checkpoint | The master's state drops it once it is published. |
| A newer run whose key range has a time that its entries lack | A dropping merge causes that, but so does a merge after a change of parallelism. Discarding the row would then lose a window. |
| The sink | Its columns need not include the window, and Kafka may have deleted the records. |

**Test.** `UpgradeTest.continuesKafkaSourceAfterPartlyPublishedCommitAndLostTombstones` expects the stop on checkpoints of both releases, and checks the rows after the resume.
