# A job without a checkpoint could not be resumed

**Found by.** An independent model tester of request histories.

**Symptom.** `--resume` was refused after an early stop, and a new job at `latest-offset` would have skipped events.

**Cause.** The admission required a checkpoint, although the plan has the start positions.

**Fix.** The successor starts from an empty checkpoint with its predecessor's start positions.

**Test.** `ResumedStreamTest.jobWithoutCheckpointPassesOnItsStartPositions`.
