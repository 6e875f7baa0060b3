# A retry forgot which tables were published

Found by an independent model tester who checked client histories against the promises. A consumer that moved an output directory
away received it five times. One that deleted `_SUCCESS` made the job fail with "No table has changed".

**Cause.** Each retry started at the first sink, the leader knew only the last attempt's result, and a directory's only marker was
inside it.

**Fix.** Each attempt reports an outcome per sink, and `PublicationState` accumulates and logs them. A lost response leaves the
sinks in doubt until a fenced table shows otherwise. An output directory is renamed out of a single commit directory per job, so
its absence there proves the rename.

A failed attempt costs a log record before the retry. The output's file system must support symbolic links, through which the
rename is fenced.

**Test.** `PartialCommitTest.partlyPublishedCommitOnlyMovesForward` and
`rejectionAfterALostResponseDoesNotProveThatNoTableHasChanged`;
`DirectoryTest.doesNotPublishAgainAfterAConsumerHasMovedTheOutput`.
