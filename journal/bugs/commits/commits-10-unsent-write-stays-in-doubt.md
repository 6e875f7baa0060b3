# Writes that were never sent kept a stream job from ending

Found by an independent model tester, by reading. `job cancel` left the job `COMMITTING` until a sink returned.

**Cause.** A new leader assumes that its predecessor has attempted each job's first commit, even one that only waited behind another job's stalled commit.
And no outcome cleared the doubt about a dead-letter table that a resume had added, because the inherited commit has no entry for it.

**Fix.** A checkpoint behind a stalled commit is logged as suspended. A publisher reports every sink without rows as needing no write.

**Test.** `PartialCommitTest.streamThatWaitsBehindAStalledCommitCanEndAfterAFailover` and `PublisherTest.reportsNoWriteForASinkThatTheCommitLacks`.
