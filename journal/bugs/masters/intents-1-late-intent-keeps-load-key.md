# intents-1: a late intent keeps the load key of a cancelled job

**Found by** a model's review of the code, and confirmed by an in-process test.

**Symptom.** The write of a load's intent arrives after the job's last sweep, 123 s after its cancellation or failure. Once the job has left the history, its key is refused like that of an abandoned job.

**Cause.** An intent without a job in the history means that the log was lost during the commit.

**Fix.** The leader deletes the intent once more when the job leaves the history.

**Open.** A write can arrive later still, or that deletion can fail. A permanent marker of the release would hide the intent of the same job if a restored log then commits it, and so allow a duplicate load.

**Test.** `GarbageCollectorTest.deletesALateIntentOfACancelledLoadWhenItLeavesTheHistory`. The remainder: `keepsTheKeyOfACancelledLoadWhoseIntentArrivesAfterItsExpiry`.
