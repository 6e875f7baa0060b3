# Batch jobs that filled the disks failed a stream job

**Found by** an independent model tester of scheduling and recovery.

**How it showed.** A stream job with 20 KB of state failed with `LOCAL_DISK_FAILURE` during the second oversized batch job.

**Cause.** Each restart on a full disk counted toward the limit of ten task errors.

**Fix.** Disk failures end a stream job only after ten minutes without a stable execution. It tries other workers meanwhile.

**Test.** `StreamRestartTest.waitsForDiskSpaceForTenMinutes`.
