# Stream jobs of two clusters both publish to one topic

**Found by** an independent model tester of backups and restores.

**Symptom.** Two simultaneous submissions wrote 400,000 records for 200,000 events.

**Cause.** Each cluster has its own transactional id, so the check of the owner was not atomic with the first commit.

**Fix.** An absent marker is written first, under a transactional id that all clusters share. Verifications use a group of their own. If a
job ends between that claim and its first commit, another cluster can take the topic only after the group is deleted.

**Test.** `KafkaCommitFaultTest.refusesStreamJobOfAnotherClusterDuringFirstCommit`.
