# A master that was killed while it installed a snapshot never caught up

**Found by** an independent model tester of the operator's procedures, as a lead from one run.

**Symptom.** `node replace` failed seven times, and the group stayed at two members. Any follower that is killed at that moment is affected.

**Cause.** Ratis moves the snapshot into place before it deletes the log. At the next start it deletes only the closed segments, so each append has a gap to the open one.

**Fix.** `RatisFiles.deleteSupersededLog` deletes a log that ends before the snapshot. A start reads the last segment twice.

**Test.** `ReplicatedLogTest.followerWhoseLogEndsBeforeItsSnapshotCatchesUp`.
