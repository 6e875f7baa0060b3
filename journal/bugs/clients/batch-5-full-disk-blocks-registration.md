# Workers with full disks never registered with a new leader

**Found by** independent model testers of batch scheduling and of the operator's procedures (also as operator-11).

**How it showed.** After a failover, workers whose outputs had filled their disks neither registered nor restarted, so no leader could make
them delete those outputs.

**Cause.** Storing an epoch or an incarnation needed a new file.

**Fix.** If the temporary file cannot be written, the worker overwrites `worker.properties` in place and syncs it. The file is padded to
whole sectors, so its length stays the same; earlier releases can read it. The start empties `temporary/` instead of creating it again. A
full copy-on-write file system can refuse the overwrite too.

By reading, zstd-jni and snappy-java stay unusable if their first use finds the disk full, because they extract their code in a class initializer.
A worker now loads them at its start, and retries until the disk has space. A use before that moment still failed for good, so a worker with under 64 MiB free
now loads them from files in memory (`NativeCodecsTest`).

If the overwrite fails too, the name of an empty file holds the epoch, which needs no data block. That was checked with a file size limit, not on a full copy-on-write file system.
A disk that refuses even that file is not handled: a worker that obeyed an epoch without storing it would obey an older leader after a restart.

**Test.** `WorkerNodeTest.storesEpochAndRestartsWithoutCreatingAFile` and `FullDiskTest.workerLoadsNativeCodecsBeforeItsDiskFills`.
`WorkerStateFileTest.keepsAnEpochAcrossRestartsIfNoDataCanBeWritten`; `acceptsNoEpochIfEvenAnEmptyFileCannotBeCreated` asserts the rest.
