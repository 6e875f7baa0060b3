# Changes that a blocking snapshot includes move the result backward

**Found by** an independent model tester of changelogs.

**Symptom.** A total that only grows in the database fell from 20,000 to 25, and then grew again.

**Cause.** After a blocking snapshot, Debezium streams the changes that it had not reached, and each replaced the snapshot's row.

**Fix.** The result of a change that is older than its key's snapshot row is stored as pending, and the snapshot's row stays published.
Dropping such changes would lose a commit that had its time, but was not yet visible to the snapshot. Waiting until a change equals the
snapshot's row would never end after an `ALTER TABLE`. So `PendingRowPublisher` publishes the rows that still differ once no such change has
arrived for 10 s. The readers must then have reached that time, so the job's own backlog or a broker's outage does not count. The timer delays a change, and never drops one. A longer pause of Debezium in that backlog still moves the result
backward, and a batch job in that backlog returns the older row. The stored
pending row needs protocol version 7, which each barrier states. Cost: one scan of the operator's state after such a snapshot.

**What cannot be fixed.** Two histories give the same topic: a snapshot row, an older change, and then silence. In one, Debezium has paused before the change that restores the snapshot's row.
In the other, the snapshot has missed that commit, and the table is quiet. Waiting forever is wrong in the second, and any timeout is wrong in the first.
The snapshot's rows cannot tell the two apart: `RelationalSnapshotChangeEventSource` in Debezium skips `determineSnapshotOffset` for a blocking snapshot, so their LSN and transaction id are not the snapshot's.

**Test.** `DebeziumOrderTest.followsTable` and `publishesOlderChangeThatSnapshotLacksAfterRestart`.
