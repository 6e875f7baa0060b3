# Garbage stayed in Delta tables

**Found by** the project's own review of its cleanup; an independent model tester reproduced it.

**Symptom.** The log grew without bound after one commit of another engine, and a paused worker's late files stayed until the stream ended.

**Cause.** Foreign log files had no default retention and ignored a remembered `log.retention`. Only an ended job was swept.

**Fix.** Foreign log files expire after Delta's default of 30 days, or after the remembered option. `LateFileCleaner` sweeps the files of
earlier executions while the job runs. A file that lands after an ended job's last sweep still stays until the job leaves the history.

**Test.** `DeltaFileRetentionTest.appliesRememberedLogRetentionToCommitsOfOtherEngines`, `LogCleanerTest` and `LateFileCleanerTest`.
`GarbageCollectorTest.keepsAFileThatLandsAfterTheLastSweepIfItsWorkerNeverReturns` is the expected failure. A paused worker can write at any later time, so only endless sweeps would fix it.
