# operator-2: a leader with an empty or older log deletes the jobs' files

**Found by** an independent model tester of the operator's procedures.

**Symptom.** Masters started once without their volumes. Twenty seconds later, the orphan scan had deleted every job's directory.

**Cause.** A job that the log lacked was taken for a failed submission. Nothing tied the storage to one log.

**Fix.** The first leader logs a random storage id, writes it with put-if-absent and logs the confirmation. A leader with another log finds another id, and stops. At an upgrade, a log with jobs must find a used storage, and an empty log an unused one.

An older copy of the log has the right id, and can reach the same epoch and index again. A marker per accepted job was considered: it costs a write and a deletion per job, and covers neither later checkpoints nor a later resume. `LogRollbackDetector` instead keeps one object per epoch, named by a random epoch id, with the count of that epoch's decisions. A leader whose log lacks such a position deletes nothing until an operator deletes the objects.

Cost: up to two small writes a second, log format 4, and one manual step after a restore. Limit: the position is written before each pass of the collector, so decisions of the last half second before the newer log stopped may have none. If the write fails, deletions go on, because only they can free a full storage.

The recovery from one surviving master is the documented way to get a log that is older by only that much. A master that starts with another master's log therefore first stores a position that no log has. The procedure already ended with the deletion of the positions.

An unmarked copy has no fix. The files of a decision are written before its record, so the storage is the same whether the record was never committed, or was committed and is missing from the copy. A write of the position before each acknowledgement would only shorten that time, and put the storage on the path of every commit.

**Test.** `MasterReplacementTest.logOfAnotherMasterSuspendsDeletionsUnlessItIsRestored`, `GarbageCollectorTest.copiedLogKeepsTheFilesOfDecisionsAfterTheLastStoredPosition`, `MasterNodeTest.stopsWithAnEmptyLogBesideTheClustersStorage` and `stopsWithAnEmptyLogBesideTheStorageOfAnEarlierRelease`; `GarbageCollectorTest.olderLogDeletesNothingUntilTheOperatorAcceptsIt`. `olderLogDeletesTheFilesOfDecisionsAfterTheLastStoredPosition` asserts the limit.
