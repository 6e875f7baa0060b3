# A disk of `FullDiskTest` did not stay full

**Found by** a full test run on an overloaded machine.

**Symptom.** The job of `batchJobNamesTheCauseWhenAllDisksAreFull` succeeded.

**Cause.** The test fills each disk after a checkpoint has deleted the scan's outputs, and waited for those of stage 0. In this job, stage 0 writes the sinks, so the wait
ended at once, and a later deletion freed space.

**Fix.** The test waits for stage 1, and asserts that it is the scan. Its job, faults and other assertions are unchanged.
