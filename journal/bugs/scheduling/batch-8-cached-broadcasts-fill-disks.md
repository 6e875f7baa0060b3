# Cached broadcasts filled the disks and failed a job that fitted

**Found by** an independent model tester of batch scheduling.

**How it showed.** Forty broadcast joins of 3 MB failed with `LOCAL_DISK_FAILURE` on disks of 80 MiB.

**Cause.** A worker kept each broadcast until its stage was released. Eviction deleted only outputs, and the cache counted as another
program's files.

**Fix.** Cached broadcasts count as outputs. Under disk pressure, the leader first evicts those that no unfinished task reads.

**Test.** `DiskPressureSimulationTest.evictsCachedBroadcastsThatNoTaskReads` and
`ShuffleTest.deletesAnEvictedBroadcastAndFetchesItAgainForARerun`.
