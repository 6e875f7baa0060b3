# K12: a received snapshot was synced only after the log was cut

**Found by** a review of Ratis's source.

**Symptom.** None was seen in 18 power cuts. A power loss just after an installation could leave a master with an empty snapshot file and no log.
A crash between the installation's two renames left no snapshot directory, and the master then refused to start.

**Cause.** Ratis syncs no received file. Keelson synced it when the state machine loaded it, concurrently with the deletion of the previous snapshot
and the log. At a start, Keelson also deleted the renamed previous directory as a leftover.

**Fix.** Ratis pauses the state machine between the last chunk and the first rename. `RatisStateMachine.pause` syncs the received files there, and a
failure prevents the installation. A start without a snapshot directory renames the previous one back. The renames and the log's deletion are still
ordered only by the file system's journal; if it reorders them, the master refuses to start and names the missing snapshot.

**Test.** `ReplicatedLogTest.emptyFollowerAndRestartedGroupRecoverFromSnapshots` records the syncs, and
`followerWithoutItsSnapshotDirectoryCutsALogOfFewLargeRecords` starts from the state between the renames. Both fail without the fix.
