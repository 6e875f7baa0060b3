# A query saw half of a checkpoint once its stream job had ended

Found by an independent model tester who checked recorded requests against the promises. It counted 3 debits and 1 credit.

**Cause.** Reads were isolated only while the job was unfinished.

**Fix.** The log keeps which sinks hold the checkpoint, and a submission that reads one with it and one without is refused
(`PartialCheckpoints`). The refusal ends when a resumed job has published the checkpoint, a new stream job writes one of the
tables, the job leaves the history, or the operator accepts the difference with `job resolve`.

A resumed job stays in the history while its successor has not published the checkpoint either.

**Test.** `PartialCommitTest.readOfBothTablesIsRefusedWhileAnEndedJobHasPublishedOnlyOne`.
